# Two downloads into one directory mixed their files

State: fixed. Harm: wrong answer.

- **Found by:** an independent, model-run test of the clients.
- **Symptom:** Both exited with status 0, and `score` accepted labels and centers of different iterations.
- **Cause:** Writers took no lock.
- **Fix:** Results and reports are staged and then renamed under a lock; see [output directories](../output-directories.md).
- **Cost:** room for two results on the disk. A writer fails after waiting 30 s for a paused one.
- **Test:** `tests/client/test_output_directory.py::test_concurrent_writers_never_mix_their_files` and `tests/client/test_output_directory.py::test_paused_writer_makes_another_one_fail`; seen to fail before the fix and to pass with it. The reproduction script and its control pass.
