# A coordinator's wrong clock removed the finish estimate, or made it an hour late

State: fixed. Harm: wrong answer.

- **Found by:** an independent, model-run test of sites.
- **Symptom:** With a clock 1 h behind, no status had an estimate. After a step back by 1 h, some were 3,596 s late.
- **Cause:** Tasks were stamped with the coordinator's own clock, and compared with the seal, which has the cluster's time.
- **Fix:** A result has the cluster's time of its end, and its duration comes from the monotonic clock. The forecast and the predicted coverage of the masks use the cluster's time too.
- **Cost:** A coordinator that has heard from fewer than half of all members still uses its own clock for these.
- **Test:** `tests/status/test_simulated.py::test_estimate_does_not_depend_on_the_clock_of_the_coordinator` failed for the slow and the stepped clock before the fix, and passes.
