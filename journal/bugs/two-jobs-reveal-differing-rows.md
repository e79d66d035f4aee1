# Two jobs over nearly the same rows reveal the rows in which they differ

State: given up. Harm: leak.

- **Found by:** the analysis in [release-rule.md](../release-rule.md).
- **Symptom:** If a cluster of n rows gains one, that row is `after + n * (after - before)`, to about n quantization steps.
- **Cause:** Both centers are exact means, and final centers are released below `2**precision_bits` rows.
- **Fix:** None, because the promises conflict. Noise would break bit-identical results. Withholding every final center below `2**precision_bits` rows would leave small jobs without any center. The default therefore stays. A holder that prefers secrecy sets that size as `minimum_release_size` in its profile, and then takes part in no job with a lower one.
- **Cost:** None.
- **Test:** `tests/known_issues/test_release.py::test_two_default_jobs_do_not_reveal_the_row_in_which_they_differ` is expected to fail. `tests/privacy/test_two_jobs.py` shows with the reference that this size stops the recovery.
