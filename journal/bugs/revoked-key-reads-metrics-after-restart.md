# A coordinator that starts without its store serves metrics to a revoked key

State: fixed. Harm: leak.

- **Found by:** an independent, model-run test of privacy.
- **Symptom:** `/metrics` answered 200 to a revoked monitor.
- **Cause:** The port consulted a set of revocations that was still empty.
- **Fix:** The port waits up to 5 s for the first comparison of the store with the workers, and otherwise answers 503. Reading the store is not
  enough, since it may be empty.
- **Cost:** A coordinator that starts during an outage exports no metrics until the outage ends. The failed scrape raises `ProcessUnhealthy`.
- **Test:** `tests/cluster/test_key_replacement.py::test_coordinator_serves_no_metrics_before_it_has_the_revocations` failed before the fix and passes
  with it. The reproduction script and its control pass.
