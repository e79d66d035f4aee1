# A holder's late second upload joined the next night's job

State: fixed. Harm: wrong answer.

- **Found by:** an independent, model-run test of the clients.
- **Symptom:** `participate --name business` after the seal waited, put this night's export into the next job, and exited with status 0.
- **Cause:** Any other upload of the holder in the closed job was taken for the previous version of these rows.
- **Fix:** Only an upload under the same name is, or, without `--name`, one with a default name. Otherwise the status is 3. Comparing default names too was rejected, because files are often named by date. Unnamed data in memory has no name to compare, so any upload counts for it. A late correction under the same name cannot be told from an early export for the next job; `NAME@DATE` states which is meant.
- **Cost:** `has_explicit_name` in requests and manifests. A holder that passes a new `--name` every night gets status 3 until the last job is outdated or the next one exists.
- **Test:** `tests/unattended/test_participate.py::test_late_upload_under_a_new_name_misses_the_cutoff`; seen to fail before the fix and to pass with it. The reproduction script and its control pass.
