# `job cancel` leaves a job that failed at its cutoff sealable

State: refuted. Harm: wrong answer.

- **Found by:** a model-run review of the code.
- **Symptom:** The cancellation succeeds, the job stays `failed`, and `job seal --without` starts it.
- **Cause:** The documents promise that a cancellation stops a job, and not that it is final: `job retry` resumes a cancelled one. A failed job has
  stopped, and only a later command of the administrator starts it.
- **Fix:** None. The command reference now states this, and that `job delete` is final.
- **Cost:** None.
- **Test:** `tests/unattended/test_cutoff.py::test_cancellation_leaves_a_job_that_failed_at_its_cutoff_as_it_is` passes.
