# After the loss of a key, `participate` refused every new upload name

State: partly fixed. Harm: false refusal.

- **Found by:** an independent, model-run test of the readers and the holder's client.
- **Symptom:** With `--name accounts-DATE`, a constant row count and another holder's earlier withdrawal, nights 3, 4 and 5 got status 2. Never released.
- **Cause:** Withdrawals under a lost key count since the previous job with an upload of the same name, and a new name has none. Any holder's withdrawal made a job count.
- **Fix:** Only the holder's own withdrawal does. That remainder is given up: without the key, the withdrawn rows and other rows of their count look the same, and accepting them would undo the withdrawal.
- **Cost:** None seen.
- **Test:** `tests/unattended/test_participate.py::test_withdrawal_of_another_holder_refuses_no_new_name_after_the_loss_of_the_key` failed before the fix, and passes. The case passes on processes. `tests/known_issues/test_exports.py::test_withdrawal_under_a_lost_key_refuses_no_other_rows_with_a_new_name` is expected to fail.
