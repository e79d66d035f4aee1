# A new key replaces a symbolic link, and its certificate does not

State: fixed. Harm: false refusal.

- **Found by:** an independent, model-run test of the fixes for hosts.
- **Symptom:** After `certificate install` of a new key, the files that a profile's links pointed to were the new certificate and the old key.
- **Cause:** The certificate was written through its link, and the pending key was renamed over the link.
- **Fix:** Both replace the targets of their links.
- **Cost:** None.
- **Test:** The last test of `tests/storage/test_durable_files.py` failed before the fix. The finder's script passes.
