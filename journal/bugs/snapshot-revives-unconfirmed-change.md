# A snapshot's unconfirmed change undid changes that were confirmed after a recovery

State: partly fixed. Harm: lost data.

- **Found by:** an independent, model-run test of [the fence](unconfirmed-change-returns.md).
- **Symptom:** A backup contained a timed-out withdrawal or deletion. The cluster recovered without it and confirmed uploads. A later
  restore applied it.
- **Cause:** A store that was ahead of the workers always counted as newer.
- **Fix:** A snapshot has its generation's number. If the workers know a later one, a job or tombstone that is ahead of all of them is
  recovered from their records, and no object is deleted before that. A snapshot without a number is treated so if the workers hold any
  fence, or 2 S + 1 of them a job's record that it lacks. The remainder is given up: a receipt that an earlier release only repeated wrote
  nothing to the workers. The snapshot and the workers then have the same bytes as after a withdrawal which that release confirmed without
  copies, and which must apply. The current store cannot tell them apart either, because a repeated receipt has no audit entry.
- **Cost:** No garbage is collected during a reconciliation. A change that an earlier release confirmed without copies is not restored once
  the cluster has continued without it.
- **Test:** `tests/simulation/test_fences.py::test_snapshot_without_a_generation_number_undoes_no_later_receipt` failed before the fix, and
  passes. So does
  `tests/simulation/test_absent_workers.py::test_unconfirmed_change_in_a_store_of_an_earlier_generation_undoes_no_later_receipt`. Only
  numbered snapshots were repeated on real processes.
  `tests/known_issues/test_upgrade.py::test_snapshot_undoes_no_receipt_that_an_earlier_release_has_repeated` is expected to fail.
