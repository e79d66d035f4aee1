# The error of an upload showed an unconfirmed cancellation

State: fixed. Harm: wrong answer.

- **Found by:** a model-run review of this release's fixes.
- **Symptom:** With all workers down, a cancellation timed out. A repeated upload then failed with "the job is cancelled", which a loss of the store would undo.
- **Cause:** Only refusals and invalid inputs waited for the copies of the job's state, and this error is neither.
- **Fix:** Every error other than an unknown outcome does.
- **Cost:** None.
- **Test:** `tests/simulation/test_unconfirmed_reads.py::test_error_of_an_upload_shows_no_unconfirmed_cancellation` failed before the fix, and passes. Not run on real processes.
