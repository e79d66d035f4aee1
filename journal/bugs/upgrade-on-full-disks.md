# After an upgrade on full disks, no record can be stored

State: open. Harm: false refusal.

- **Found by:** an independent, model-run test of the operator's tools.
- **Symptom:** Withdrawals, and downloads after a restore, fail until space is freed. A failed change can also block the status of a job.
- **Cause:** Earlier releases kept no [reserve](full-disks-block-withdrawal.md), and a full disk has no room for one.
- **Fix:** None was built. Confirming without the records would break the [rule for confirmations](../record-confirmation.md).
- **Cost:** None.
- **Test:** `tests/known_issues/test_upgrade.py::test_request_succeeds_on_disks_that_were_full_before_they_had_a_reserve`, expected to fail.
