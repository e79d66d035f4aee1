# A snapshot's unconfirmed change undid changes that were confirmed after a recovery

State: fixed. Harm: lost data.

- **Found by:** an independent, model-run test of [the fence](unconfirmed-change-returns.md).
- **Symptom:** A backup contained a timed-out withdrawal or deletion. The cluster recovered without it and confirmed uploads. A later
  restore applied it.
- **Cause:** A store that was ahead of the workers always counted as newer.
- **Fix:** A snapshot has its generation's number. If the workers know a later one, a job or tombstone that is ahead of all of them is
  recovered from their records, and no object is deleted before that. A snapshot without a number is treated so if the workers hold any
  fence, or 2 S + 1 of them a job's record that it lacks. A receipt that an earlier release only repeated wrote nothing to the workers.
  The snapshot and the workers then have the same bytes as after a withdrawal which that release confirmed without copies. A withdrawal
  can be repeated and deleted rows cannot be restored, so a snapshot without a number contributes no withdrawal or deletion that the workers lack.
- **Rejected:** Treating every snapshot without a number as outdated. It is shorter, but also drops extensions, cancellations and creations
  that were confirmed without copies and remove no data.
- **Cost:** No garbage is collected during a reconciliation. A withdrawal or deletion that an earlier release confirmed without any copy must be
  repeated after a restore. Its other changes without copies are not restored once the cluster has continued without them.
- **Test:** In `tests/simulation/test_fences.py`, `test_snapshot_without_a_generation_number_undoes_no_later_receipt` and
  `test_removal_that_only_an_earlier_release_snapshot_holds_undoes_no_repeated_receipt` failed before the fix, and pass. So does
  `tests/simulation/test_absent_workers.py::test_unconfirmed_change_in_a_store_of_an_earlier_generation_undoes_no_later_receipt`. Only
  numbered snapshots were repeated on real processes.
