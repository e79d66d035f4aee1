# A waiting `participate` fails after its holder has replaced the upload during an outage

State: fixed. Harm: false refusal.

- **Found by:** an independent, model-run test of a fix to job status.
- **Symptom:** The holder withdrew while S + 1 workers were down, and uploaded again. The waiting command exited with status 1 and saved no result. No
  release had this bug.
- **Cause:** It took any `reason` of an open job for lost shares, and repeated its original request, which the withdrawal had fenced. An unconfirmed
  change now has a reason too.
- **Fix:** Only the reason for lost shares, a constant that client and coordinator share, starts the repetition.
  Another holder's lost shares still had that effect in 0.4.0. The repetition now counts the withdrawals again, and is sent only if the job then lists a saved upload with its fingerprint.
  Taking the count from the status that showed the loss failed the test, because the withdrawal can follow that status.
- **Cost:** Two further requests per status that names a loss.
- **Test:** In `tests/unattended/test_participate.py`, `test_reason_of_the_job_ends_no_participation_whose_upload_was_replaced` and
  `test_lost_shares_make_a_participation_repeat_only_an_upload_that_the_job_has` failed before the fixes, and pass.
