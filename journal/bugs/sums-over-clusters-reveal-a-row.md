# A chain still reveals rows through sums over clusters, small edits and new names

State: given up. Harm: leak.

- **Found by:** an independent, model-run review of the release history.
- **Symptom:** From four default nights over identical rows, a holder computed three foreign rows to within 3%. It also got an added row after an export with other rounding, and under a new name.
- **Cause:** The history tests each cluster alone, counts any edit as two rows, and matches holders by name. Rows that move between two clusters cancel in the sum of their totals, and the means of 0/1 features give the sizes.
- **Fix:** None. [Three stricter rules](../release-history.md#sums-over-clusters) were tried in plaintext: one still leaked, one cannot be computed from the stored sums, and one withheld up to 96% of the centers.
  The threat model states all three cases. A holder's own `minimum_release_size` of 65,536 prevents them.
- **Cost:** None.
- **Test:** Three tests in `tests/known_issues/test_chains.py` are expected to fail.
