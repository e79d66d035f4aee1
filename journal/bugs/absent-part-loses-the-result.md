# `participate` gives up its result if one of several parts is absent for a while

State: fixed. Harm: false refusal.

- **Found by:** an independent, model-run test of the holder's client.
- **Symptom:** If a part vanished after the receipt, the status was 2, after which the unit does not restart. A restart while the part was absent
  waited for the next job until its timeout.
- **Cause:** The remaining parts are a valid input, so they were taken for another export. That comparison was never repeated.
- **Fix:** A missing part now contradicts the required [manifest](../export-manifests.md), so the status is 1 and a restart waits for the part. Before manifests, status 1 was tried and undone: the restart put 2,000 of the 3,000 rows into the next job.
- **Cost:** None.
- **Test:** `tests/unattended/test_participate.py::test_part_that_is_absent_for_a_while_after_the_upload_loses_no_result` failed before the fix, and passes.
