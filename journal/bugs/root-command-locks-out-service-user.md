# One command as root locks out the profile's owner

State: fixed. Harm: false refusal.

- **Found by:** an independent, model-run test of the clients.
- **Symptom:** After `sudo coded-kmeans cluster status --profile`, the service's user got "Permission denied" for `NAME.key.configuration-v1` every night.
- **Cause:** A state file belonged to its writer, with mode 0600.
- **Fix:** Root gives a client's state files to the owner of their directory, as it already did with SQLite's. Any other replaced file keeps its owner.
  Giving every new file to its directory's owner was rejected: `cluster init` could then hand the CA's key to a service's user.
- **Cost:** None.
- **Test:** `tests/storage/test_durable_files.py::test_root_leaves_client_state_to_the_owner_of_its_directory` failed before the fix.
