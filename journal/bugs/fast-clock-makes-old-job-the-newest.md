# A job that was created under a fast clock stayed the newest of its name

State: fixed. Harm: wrong answer.

- **Found by:** an independent, model-run test of the core.
- **Symptom:** After the clock was corrected and a second job had run, `download nightly` and a warm start used the first job.
- **Cause:** Names follow `created_at`, and nothing kept that time increasing.
- **Fix:** A new job is ordered after every existing job.
- **Cost:** The first fix raised `created_at` itself, which [later jobs inherited](later-jobs-inherit-wrong-creation-time.md).
- **Test:** `tests/simulation/test_wrong_clocks.py::test_name_means_the_later_job_after_the_clocks_were_set_back` failed before the fix.
