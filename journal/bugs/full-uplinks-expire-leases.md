# A job's own traffic expired the coordinators' leases

State: fixed. Harm: hang or crash.

- **Found by:** an independent, model-run test of emulated sites.
- **Symptom:** Behind uplinks with queues of 1 s and without any fault, the group's lease moved 3 to 6 times in 200 s, and no batch was stored.
- **Cause:** A renewal waits in the same queues as the shares, and a coordinator whose record was 5 s old counted as dead.
- **Fix:** [An owner keeps its leases while more than S workers of a group hear from it](../lease-witnesses.md).
- **Cost:** An owner that is cut off from the store alone is replaced after 44 s instead of 5 s. Other takeovers take up to 1 s longer.
- **Test:** `tests/simulation/test_leases.py::test_batch_finishes_while_renewals_take_longer_than_a_lease[1]` failed before the fix. The test after it bounds the takeovers.
