# A change of the groups deleted the uploads of a job that could still run

State: fixed. Harm: lost data.

- **Found by:** an independent, model-run test of the nightly procedures.
- **Symptom:** A waiting `cluster reconfigure` proceeded when a late holder failed the job at its cutoff. The status still said that the uploads were kept, and `job seal --without` was refused.
- **Cause:** The command waited only for open and running jobs, and the new groups get only results.
- **Fix:** It also waits for, and names, each failed or cancelled job that has uploads and that `job seal` or `job retry` accepts. No job restarts under a target, so a target is dropped if such a job ends under it. Transferring the rows instead would reshare every upload of jobs that nobody may want.
- **Cost:** The operator must finish or delete such a job first. A cancelled job no longer takes its committed iterations into new groups.
- **Test:** `tests/simulation/test_reconfiguration.py::test_change_waits_for_an_ended_job_that_can_still_run` and `tests/reconfiguration/test_plan.py::test_target_is_dropped_while_a_failed_job_can_restart`.
