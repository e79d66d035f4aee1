# A waiting `participate` fails after its holder has replaced the upload during an outage

State: partly fixed. Harm: false refusal.

- **Found by:** an independent, model-run test of a fix to job status.
- **Symptom:** The holder withdrew while S + 1 workers were down, and uploaded again. The waiting command exited with status 1 and saved no result. No
  release had this bug.
- **Cause:** It took any `reason` of an open job for lost shares, and repeated its original request, which the withdrawal had fenced. An unconfirmed
  change now has a reason too.
- **Fix:** Only the reason for lost shares, a constant that client and coordinator share, starts the repetition.
- **Cost:** None.
- **Test:** `tests/unattended/test_participate.py::test_only_lost_shares_make_a_waiting_participation_store_again` failed before the fix and passes
  with it. The reproduction script and its control pass.
  Another holder's lost shares still have that effect. `tests/known_issues/test_changing_exports.py` has an expected failure.
