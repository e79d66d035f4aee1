# `score` missed a rewrite that kept the file's status

State: fixed. Harm: wrong answer.

- **Found by:** an independent, model-run test of the holder's client.
- **Symptom:** None was observed on a real file system. Coarse or cached times can leave inode, size and times equal.
- **Cause:** A file was hashed again only if one of those had changed.
- **Fix:** `score`, `reference` and `simulate` always hash it again.
- **Cost:** One more read of each file; not measured.
- **Test:** `tests/client/test_file_versions.py::test_single_pass_notices_a_rewrite_that_keeps_the_file_status`; seen to fail before the fix and to pass with it.
