# A status said that an acknowledged upload had lost shares

State: fixed. Harm: wrong advice.

- **Found by:** an independent, model-run test with two groups saw it once. The simulation gives the same text in the following history, which need not be that one.
- **Symptom:** During the outage of a group, a closed job's status said that an upload had lost shares, and advised `job seal --without`.
- **Cause:** The seal lacked its copies, so the status showed an earlier state, in which the upload was `validating`. Its staged objects had been deleted since its acknowledgement.
- **Fix:** The obstacles of uploads are taken from the latest state.
- **Cost:** None.
- **Test:** `tests/simulation/test_recovery_evidence.py::test_earlier_state_of_a_closed_job_reports_no_loss_of_released_staged_objects` failed before the fix.
