# Later requests of a command failed after 3 s

State: fixed. Harm: false refusal.

- **Found by:** an independent, model-run test of the clients.
- **Symptom:** `report` failed during a coordinator restart of 15 s, with a timeout of 60 s.
- **Cause:** Each call site decided whether its request was the first, and methods that call each other got that wrong.
- **Fix:** A context variable records whether the method call, or the whole command, has had a response. A flag per client was rejected: a long-lived client would lose the quick failure.
- **Cost:** none predicted.
- **Test:** `tests/client/test_operations.py::test_later_request_of_an_operation_outlasts_a_restart` and `tests/client/test_operations.py::test_later_call_of_a_command_outlasts_a_restart`; seen to fail before the fix and to pass with it. The reproduction script and its control pass.
