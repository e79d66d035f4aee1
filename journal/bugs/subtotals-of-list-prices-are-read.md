# Subtotals of list prices at one position of most parts were read

State: fixed. Harm: wrong answer.

- **Found by:** a model-run review.
- **Symptom:** With an unlabelled subtotal in row 3 of each of 3, 5 or 20 parts, 1 of 120 uploads was refused. All had been before commit b6fc472, which also replaced this input in a test. Never released.
- **Cause:** The grid of rounded list prices made each sum too likely for the rule about one position, which judged every file by itself.
- **Fix:** If three files have a sum at one position, their limit is 10 times looser. 109 of the 120 are refused. The other 11 have three parts, and a sum with [too few digits](csv-with-two-meanings.md). Multiplying the files' probabilities refused all 120, but also 7 of 250 ordinary uploads of five parts.
- **Cost:** None seen: 23 of 3,000 ordinary uploads of 9 to 20 rows were refused, as before.
- **Test:** The original assertion of `tests/client/test_csv_summaries.py::test_loose_sums_in_most_parts_are_totals_only_at_one_position` is restored. It failed before the fix, and passes. It was not rerun on a cluster.
