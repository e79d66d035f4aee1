# With a read-only key directory, a client forgot its revocations

State: fixed. Harm: leak.

- **Found by:** a model-run review of the code.
- **Symptom:** The client logged a warning, and its next process accepted a revoked coordinator until an honest one answered.
- **Cause:** The only file for them was beside the key.
- **Fix:** If that file cannot be written, the client uses one in the user's state directory, named by a digest of its path. It reads both. Refusing
  to run was rejected: the first revocation would stop every holder with read-only credentials. A client that can write neither file still only warns.
- **Cost:** One more file.
- **Test:** `tests/client/test_revocation_file.py` failed without the fix, and passes.
