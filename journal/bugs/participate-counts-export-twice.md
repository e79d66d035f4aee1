# `participate` counted a corrected export beside an unfinished one

State: fixed. Harm: wrong answer.

- **Found by:** an independent, model-run test of the clients.
- **Symptom:** After an interrupt during the validation, a corrected export under another file name was saved too. The job had 4 million rows instead of 2 million, with status 0. Two concurrent commands did the same.
- **Cause:** Only the client looked for other rows, once, and only among saved uploads.
- **Fix:** Without `--name`, `BeginUpload.is_exclusive` makes the coordinator refuse it if the holder has a saved or unfinished upload under another name. The check is conditional on the job's revision. The same rows resume an unfinished upload under its name. A second check in the client would still race. Discarding the unfinished upload was rejected, because its command may still be running.
- **Cost:** two protocol fields. An abandoned upload under another name must be withdrawn, or must expire, first.
- **Test:** `tests/unattended/test_participate.py::test_second_export_never_counts_beside_an_unfinished_one` and `tests/unattended/test_participate.py::test_only_one_of_several_concurrent_exports_is_saved`; seen to fail before the fix and to pass with it. The reproduction script and its control pass.
