# An earlier cluster's revocations applied to a new one

State: fixed. Harm: false refusal.

- **Found by:** an independent, model-run test of the clients.
- **Symptom:** After a new profile was copied over a pilot's, the workers with the indexes of the pilot's retired ones were refused as revoked.
- **Cause:** The id of an identity is the same in every cluster, and the saved ids named none.
- **Fix:** Each line names its cluster. Lines of earlier releases belong to the cluster with which this release first reads them.
- **Cost:** If that is already the new cluster, the file must still be deleted.
- **Test:** `tests/client/test_revocation_file.py::test_revocations_apply_only_to_their_cluster`; passes with the fix, and the earlier code has no such parameter. The reproduction script passes.
