# Two jobs over nearly the same rows reveal the rows in which they differ

State: [partly](sums-over-clusters-reveal-a-row.md) fixed for consecutive jobs of a chain, given up for other jobs. Harm: leak.

- **Found by:** the analysis in [release-rule.md](../release-rule.md).
- **Symptom:** If a cluster of n rows gains one, that row is `after + n * (after - before)`, to about n quantization steps.
- **Cause:** Both centers are exact means, and final centers are released below `64 * 2**precision_bits` rows.
- **Fix:** A chain withholds such a center by its [release history](../release-history.md). Other jobs share no state, and for them the promises conflict. Noise would break bit-identical results. Withholding every final center below `64 * 2**precision_bits` rows would leave small jobs without any center. The default therefore stays. A holder that prefers secrecy sets `2**precision_bits` as `minimum_release_size` in its profile, and then takes part in no job with a lower one.
- **Cost:** That of the history.
- **Test:** `tests/known_issues/test_release.py::test_two_default_jobs_do_not_reveal_the_row_in_which_they_differ` is expected to fail, and `tests/privacy/test_chain_leaks.py` covers chains. `tests/privacy/test_two_jobs.py` shows with the reference that this size stops the recovery.
