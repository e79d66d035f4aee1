# With more than S workers down at a cutoff, concurrent statuses timed out

State: fixed. Harm: hang or crash.

- **Found by:** an independent, model-run test of this release's fences. It was never released.
- **Symptom:** In the simulation, 9 of 12 concurrent statuses timed out instead of showing `paused`.
- **Cause:** Each tried to seal the job, which needs the epoch's fence. They waited for that one after another, for 2 s each.
- **Fix:** The calls that wait for a fence share its failure.
- **Cost:** None.
- **Test:** `tests/simulation/test_fences.py::test_concurrent_statuses_show_a_pause_while_a_cutoff_waits_for_its_fence` failed before the fix, and passes.
