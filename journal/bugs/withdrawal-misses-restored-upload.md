# `withdraw` missed a lost upload that was being stored again

State: fixed. Harm: false refusal.

- **Found by:** an independent, model-run test of the clients, as a lead.
- **Symptom:** `withdraw` reported that the holder has no such upload, and the rows stayed in the job.
- **Cause:** The client looks up the upload's id first. An upload that is stored again between the two requests gets a new id.
- **Fix:** After that refusal, the client looks up the name again, and repeats the request if the id has changed.
- **Cost:** None.
- **Test:** `tests/coordinator/test_losses.py::test_withdrawal_includes_an_upload_that_is_stored_again_meanwhile` failed before the fix, and passes now.
