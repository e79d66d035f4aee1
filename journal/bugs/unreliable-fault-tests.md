# Three unreliable fault tests might show bugs of the system

State: partly fixed. Harm: hang or crash.

- **Found by:** an independent, model-run fault test.
- **Symptom:** The test of a healthy suspect passed 19 of 40 seeds, that of masks under rotating pauses failed with seed 13, and that of a trusted
  clock failed once. The history checker also accepted a failed job without uploads for almost any reason.
- **Cause:** In the first, the seed decided whether the healthy worker became a suspect. The second requires that every batch uses masks, which holds
  only if the random rotation lets each pair of workers run together before the seal ([fault-testing.md](../fault-testing.md)). Neither failure
  violated a promise. The third needs a whole job within 300 s. It failed again [at a load average of 260](../test-scheduling.md), with expired leases
  and jobs of about that length. The output of its first failure was not kept, so the same cause is only likely.
- **Fix:** The first test now orders its faults by events. Seed 13 of the second now has a fixed schedule, as below. For the third, [an expired lease](overload-expires-leases.md) no
  longer cancels batches. The checker requires of every status `failed`, not only of the last, that the cutoff has passed without an upload.
- **Cost:** None.
- **Test:** The first passed 20 of 20 seeds. Seed 13 of the second is in the suite. It passes, as it does on 94723cb, so that failure was not
  reproduced. `tests/faults/test_checker.py::test_failed_job_needs_a_cause_in_the_history` covers the checker.
- **The second, reproduced:** The schedule is drawn from a generator that the trace also consumes. After a382e738 had shortened the validation, seed 13 paused workers 1 and 4 in turn
  until the job had ended. Worker 1 lacked only the run that worker 4 had led, whose frames waited in worker 4's send queue. With two others paused, no quorum had the masks, so the batches computed their own.
  Under that schedule 03aa2834 fails in the same way, and under the schedule of 03aa2834 both versions pass. The test now has the latter, with the same assertions.
  **Not fixed:** only a run's leader can send its result, and a replacement preparation would depend on the same pair.
  `tests/known_issues/test_pauses.py::test_batches_use_masks_although_a_worker_and_a_leader_are_paused_in_turn` has the failing schedule.
  **Rejected:** counting a member that is still behind towards the masks' quorum. The first batch then waits for the paused leader: the last attempt started at 213 s instead of 185 s.
  With that leader still paused, the batch was abandoned after 58 s.
