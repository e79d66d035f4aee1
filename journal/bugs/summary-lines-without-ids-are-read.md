# Summary lines without an id were read among dependent records

State: fixed. Harm: wrong answer.

- **Found by:** an independent, model-run test of this release's fixes.
- **Symptom:** Lines of means in a sorted file, a first line of maxima of correlated features, and a last line of medians in a file ordered by account became records, in 6 of 6 files. Never released.
- **Cause:** The exemptions for [correlated](correlated-records-look-like-statistics.md) and [drifting](drifting-prices-look-like-means.md) features ignored the texts, and whether the last line repeats any value.
- **Fix:** The exemptions for means and extremes do not apply to a line that lacks the id or the date of 90% of the rows. For a last line, only the features that equal those of the preceding row count as repeated. A line with the texts of a record [keeps the exemptions](partial-summaries-are-read.md).
- **Cost:** None seen.
- **Test:** `tests/client/test_csv_summaries.py::test_line_without_an_id_is_refused_among_dependent_records` failed before the fix, and passes. On a cluster, 1 of the 6 files is still read, as before those exemptions: medians in a file ordered by account. Its cause was not examined, and it is part of [that known issue](partial-summaries-are-read.md).
