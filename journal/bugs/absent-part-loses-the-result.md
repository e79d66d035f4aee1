# `participate` gives up its result if one of several parts is absent for a while

State: partly fixed. Harm: false refusal.

- **Found by:** an independent, model-run test of the holder's client.
- **Symptom:** If a part vanished after the receipt, the status was 2, after which the unit does not restart. A restart while the part was absent
  waited for the next job until its timeout.
- **Cause:** The remaining parts are a valid input, so they were taken for another export. That comparison was never repeated.
- **Fix:** Status 1 for a missing file was tried and undone: in an independent test, the restart put 2,000 of the 3,000 rows into the next job. The wait for the next job lists the paths again, and repeats the
  comparison if files were only added.
- **Cost:** One listing about every 30 seconds of that wait. If the part never returns and the next job opens before the timeout, a restart uploads
  the remaining parts to it, as any start would. The supplied unit's hours end before that job.
- **Test:** `tests/unattended/test_participate.py::test_part_that_is_absent_for_a_while_after_the_upload_loses_no_result` failed before the fix and
  passes with it. The reproduction script and its control pass.
  The status stays 2. While the part is absent, a repetition by job id reports a missed cutoff. `tests/known_issues/test_changing_exports.py` has an expected failure.
