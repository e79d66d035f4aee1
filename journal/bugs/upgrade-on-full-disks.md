# After an upgrade on full disks, no record can be stored

State: given up. Harm: false refusal.

- **Found by:** an independent, model-run test of the operator's tools.
- **Symptom:** Withdrawals, and downloads after a restore, fail until space is freed. A failed change can also block the status of a job, and a
  later reconciliation, which needs a [ballot](lost-activations-outrank-confirmed-fence.md).
- **Cause:** Earlier releases kept no [reserve](full-disks-block-withdrawal.md), and a full disk has no room for one.
- **Fix:** None was built. A worker already deletes its masks for a record, so any further space costs confirmed data. By reasoning, each option is worse than the refusal:
  - Confirming without the records breaks the [rule for confirmations](../record-confirmation.md).
  - Deleting the withdrawn rows first loses them if the withdrawal is never confirmed, and does not help a download.
  - Deleting shares that Q other workers hold uses up the redundancy, and needs other objects on each S workers.
  - Overwriting the previous record is not atomic, and earlier releases left no generation record to overwrite.
  - A download without the generation's record could show a result that an absent worker outvotes in the next recovery.
- **Cost:** None.
- **Test:** `tests/known_issues/test_upgrade.py::test_request_succeeds_on_disks_that_were_full_before_they_had_a_reserve`, expected to fail.
