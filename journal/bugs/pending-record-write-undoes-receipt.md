# An unconfirmed record that waited in a hung disk undid a later receipt

State: fixed. Harm: lost data.

- **Found by:** an independent, model-run test of [the fence](unconfirmed-change-returns.md).
- **Symptom:** A withdrawal timed out and was lost in a rollback. The holder got a receipt, the disks recovered, and the withdrawal applied.
- **Cause:** A worker's report omitted the records that it was still writing.
- **Fix:** A report waits for those writes, and an unverified worker is trusted again only after its report.
- **Cost:** For a coordinator that needs new reports, a worker whose disk hangs during such a write counts as down.
- **Test:** `tests/simulation/test_absent_workers.py::test_unconfirmed_change_that_waits_in_a_hung_disk_undoes_no_later_receipt` failed
  before the fix, and passes. The reproduction script and its control pass without their wait for readiness, which hung disks now prevent.
