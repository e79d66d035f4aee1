# After the loss of a holder's key, `participate` accepted stale or withdrawn rows

State: fixed. Harm: wrong answer.

- **Found by:** an independent, model-run test of the fixes to replacements and uploads.
- **Symptom:** The unchanged export of the previous night, or withdrawn rows, joined the job with status 0, in 2 of 2 runs each.
- **Cause:** As for [a repeated upload](lost-key-counts-rows-twice.md), digests under another key were taken for other rows. That fix covered only one job's saved uploads.
- **Fix:** Withdrawals keep the key's MAC too. `participate` refuses rows if the job that it compares with has only uploads under other keys, and one had as many rows.
- **Cost:** A holder whose row count is constant needs `--allow-unchanged` on the first night with its new key.
- **Test:** `test_rows_that_may_be_stale_are_refused_after_the_loss_of_the_key` in `tests/unattended/test_participate.py` fails without the fix. Both cases pass on processes.
