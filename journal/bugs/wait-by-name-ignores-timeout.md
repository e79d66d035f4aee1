# `job wait NAME` ignored its timeout and did not poll through an outage

State: fixed. Harm: false refusal.

- **Found by:** an independent, model-run test of the clients.
- **Symptom:** `--timeout 2` took 61 s, and a restart failed the wait after 3 s.
- **Cause:** The name was resolved before the timeout and the polling loop.
- **Fix:** It is resolved inside both.
- **Cost:** none predicted.
- **Test:** `tests/client/test_operations.py::test_timeout_of_a_wait_covers_the_resolution_of_the_name` and `tests/client/test_operations.py::test_wait_by_name_outlasts_a_restart`; seen to fail before the fix and to pass with it. The reproduction script and its control pass.
