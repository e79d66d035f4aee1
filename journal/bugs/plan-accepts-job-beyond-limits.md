# `plan` accepted jobs that a cluster refuses

State: fixed. Harm: wrong answer.

- **Found by:** an independent, model-run test of the limits.
- **Symptom:** `plan` had status 0 for a job of over 50,000 batches, and for an upload of over 4,096 segments. No document stated the second limit.
- **Cause:** `plan` had its own limit of 1,000,000 batches per group, and only the coordinator knew that of the segments.
- **Fix:** Both use `planning/upload_limits.py` and `describe_excess_batches`, and the table of limits has those of the uploads.
- **Cost:** `plan` assumes one upload per holder, so a holder that splits its rows counts as several. It has no option for the kind of start, so it does not check the memory of k-means++.
- **Test:** Three cases of `tests/cli/test_plan.py::test_plan_refuses_an_invalid_job` failed before the fix, and pass.
