# `cluster down` during the start of `cluster up --restart` is undone

State: fixed. Harm: wrong answer.

- **Found by:** an independent, model-run test of the operator's tools.
- **Symptom:** `cluster down` exited with 0, and the supervisor restarted every process within 2 s.
- **Cause:** The supervisor recorded the time of the latest stop only after its first start.
- **Fix:** It records that time before it starts anything.
- **Cost:** None.
- **Test:** `tests/cluster/test_supervision.py::test_stop_during_the_start_is_not_undone` failed before the fix. The finder's script passes.
