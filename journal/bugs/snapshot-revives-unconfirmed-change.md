# A snapshot's unconfirmed change undid changes that were confirmed after a recovery

State: partly fixed. Harm: lost data.

- **Found by:** an independent, model-run test of [the fence](unconfirmed-change-returns.md).
- **Symptom:** A backup contained a timed-out withdrawal or deletion. The cluster recovered without it and confirmed uploads. A later
  restore applied it.
- **Cause:** A store that was ahead of the workers always counted as newer.
- **Fix:** A snapshot has its generation's number. If the workers know a later one, a job or tombstone that is ahead of all of them is
  recovered from their records, and no object is deleted before that. Snapshots of earlier releases have no number, and keep such
  changes: those releases confirmed changes without copies.
- **Cost:** No garbage is collected during a reconciliation.
- **Test:**
  `tests/simulation/test_absent_workers.py::test_unconfirmed_change_in_a_store_of_an_earlier_generation_undoes_no_later_receipt` failed
  before the fix, and passes. The reproduction script and its control pass.
  `tests/known_issues/test_upgrade.py::test_snapshot_without_a_generation_number_undoes_no_later_receipt` is expected to fail.
