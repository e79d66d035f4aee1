# A host that moved and lost a worker left a change that could not continue

State: fixed. Harm: false refusal.

- **Found by:** an independent, model-run test of the reconfiguration.
- **Symptom:** The command signed one configuration and then refused the same inventory, as did every repetition.
- **Cause:** The leaving worker kept its old address, so the next step found the host at both. Only the first step was planned before a signature.
- **Fix:** A leaving process moves with its host until it is retired. The command plans and validates every configuration of the change before it signs one.
- **Cost:** Planning takes up to five more passes.
- **Test:** `tests/reconfiguration/test_plan.py::test_host_moves_and_loses_a_worker_in_one_change`.
