# After a wipe, a partition stopped a job for a minute

State: fixed. Harm: hang or crash.

- **Found by:** an independent, model-run test of sites.
- **Symptom:** With a wiped site, a partition between two others and one paused worker, a job made no progress for 53 to 56 s. The repair that it needed then took 1 s.
- **Cause:** Only a task without an attempt lifted the repair's rate limit, and both ends of a failing link counted towards its quorum. A pause after an attempt's start had the same effect.
- **Fix:** Each scheduling round lifts the limit for the inputs of every attempt whose responsive, linked holders are fewer than a quorum.
- **Cost:** Such repairs use more of the uplinks beside a job.
- **Test:** Both cases of `tests/simulation/test_site_repair.py::test_repair_has_no_rate_limit_once_a_running_attempt_needs_it_for_its_quorum` failed before the fix, and pass.
