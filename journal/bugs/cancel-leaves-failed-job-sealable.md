# `job cancel` left a job that failed at its cutoff sealable

State: fixed. Harm: wrong answer.

- **Found by:** a model-run review of the code.
- **Symptom:** The cancellation succeeded, the job stayed `failed`, and `job seal --without` started it.
- **Cause:** A cancellation did nothing to any failed job. That was first taken for documented behavior, but every other cancelled job runs only after `job retry`.
- **Fix:** A job that failed before its seal becomes `cancelled`. It keeps its uploads: `job retry` returns it to its failure, from which it can be sealed.
  A job that failed after its seal stays `failed`, since only `job retry` starts it in either state.
- **Cost:** Its masks are deleted at the cancellation.
- **Test:** `tests/unattended/test_cutoff.py::test_job_that_is_cancelled_after_a_failure_at_its_cutoff_is_sealed_only_after_a_retry` failed before the fix, on real processes.
