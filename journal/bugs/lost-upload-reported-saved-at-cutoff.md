# The repetition of a lost upload got a receipt after the cutoff

State: fixed. Harm: lost data.

- **Found by:** an independent, model-run test of the clients.
- **Symptom:** `upload` printed that the rows were saved, and the job failed for their loss.
- **Cause:** No upload of a closed job counted as lost.
- **Fix:** A closed job answers with an error for an upload that its status reports as lost.
- **Cost:** none predicted.
- **Test:** `tests/coordinator/test_losses.py::test_lost_upload_gets_no_receipt_after_the_cutoff`; seen to fail before the fix and to pass with it. The reproduction script passes. Its control failed in its set-up, which begins an upload with S + 1 workers paused. A copy that uses a larger export instead, with the same verdict, fails before the fix, and passes after it, as does its control.
