# Three unreliable fault tests might show bugs of the system

State: partly fixed. Harm: hang or crash.

- **Found by:** an independent, model-run fault test.
- **Symptom:** The test of a healthy suspect passed 19 of 40 seeds, that of masks under rotating pauses failed with seed 13, and that of a trusted
  clock failed once. The history checker also accepted a failed job without uploads for almost any reason.
- **Cause:** In the first, the seed decided whether the healthy worker became a suspect. The second requires that every batch uses masks, which holds
  only if the random rotation lets each pair of workers run together before the seal ([fault-testing.md](../fault-testing.md)). Neither failure
  violated a promise. The third needs a whole job within 300 s. It failed again [at a load average of 260](../test-scheduling.md), with expired leases
  and jobs of about that length. The output of its first failure was not kept, so the same cause is only likely.
- **Fix:** The first test now orders its faults by events. The second is unchanged. For the third, [an expired lease](overload-expires-leases.md) no
  longer cancels batches. The checker requires of every status `failed`, not only of the last, that the cutoff has passed without an upload.
- **Cost:** None.
- **Test:** The first passed 20 of 20 seeds. Seed 13 of the second is in the suite. It passes, as it does on 94723cb, so that failure was not
  reproduced. `tests/faults/test_checker.py::test_failed_job_needs_a_cause_in_the_history` covers the checker.
