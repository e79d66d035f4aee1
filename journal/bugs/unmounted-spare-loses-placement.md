# Former spares without their volumes lost a confirmed placement

State: fixed. Harm: lost data.

- **Found by:** an independent, model-run test of this release's recovery, on real processes. It was never released.
- **Symptom:** A succeeded job was unknown after the volumes had returned.
- **Cause:** [Such a worker does not report](unreadable-records-count-as-reports.md), but it counted as connected. Only an absent spare stayed trusted.
- **Fix:** It counts as absent.
- **Cost:** None.
- **Test:** `tests/simulation/test_absent_volumes.py::test_former_spare_without_its_volume_stays_trusted` failed before the fix, and passes.
