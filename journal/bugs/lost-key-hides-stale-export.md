# After the loss of a holder's key, `participate` accepted stale or withdrawn rows

State: fixed. Harm: wrong answer.

- **Found by:** an independent, model-run test of the fixes to replacements and uploads.
- **Symptom:** The unchanged export of the previous night, or withdrawn rows, joined the job with status 0, in 2 of 2 runs each.
- **Cause:** As for [a repeated upload](lost-key-counts-rows-twice.md), digests under another key were taken for other rows. That fix covered only one job's saved uploads.
- **Fix:** Withdrawals keep the key's MAC too. `participate` refuses rows if the job that it compares with has an upload of as many rows under another key. A first version required all its uploads to be under other keys, so a further upload under the new key hid the stale one.
  The loss of only the fingerprint key file is refused in the same way, as one run on processes showed.
- **Cost:** A holder whose row count is constant needs `--allow-unchanged` on the first night with its new key, and on the second if the first had an upload under the old one.
- **Test:** `test_rows_that_may_be_stale_are_refused_after_the_loss_of_the_key` in `tests/unattended/test_participate.py` fails without the fix. Both cases pass on processes. `test_stale_rows_are_refused_if_the_previous_job_has_uploads_under_the_lost_and_the_new_key` failed with the first version.
