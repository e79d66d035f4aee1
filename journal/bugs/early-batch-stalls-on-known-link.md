# An early batch stalled on links that were already known to fail

State: fixed. Harm: hang or crash.

- **Found by:** a model-run review of this release's tests, in the simulation.
- **Symptom:** With S failed links, a job stalled a second time in 3 of 6 seeds.
- **Cause:** An early batch chooses its workers before the first stall, and its timeout starts only with its centers.
- **Fix:** It starts again if it includes both ends of a known failed link when its centers arrive. In one seed they arrived before the first stall was detected, which is [the remaining case](failed-links-defeat-agreement.md).
- **Cost:** That batch's deal and masks.
- **Test:** `tests/simulation/test_disk_faults.py::test_s_broken_links_stall_only_the_first_attempts` failed directly before the fix, and passes. It was not shown on processes.
