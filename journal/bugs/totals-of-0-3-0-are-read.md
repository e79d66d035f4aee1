# Lines of totals that 0.3.0 refused are read

State: partly fixed. Harm: wrong answer.

- **Found by:** a comparison of both releases on 4,000 generated uploads with summary lines.
- **Symptom:** 624 of the 3,232 that 0.3.0 refused were read.
- **Cause:** The fixes for merchant names and small parts ignored how much larger than all records a sum is, and a label counted only with a match in every feature.
- **Fix:** See [csv-summary-lines.md](../csv-summary-lines.md#comparison-with-030). That left 382. A last line with a whole label is now also refused if its values are near the averages, exceed all records or have more decimals. On [2,000 other uploads](../csv-summary-lines.md#approximate-summaries), that cut the misses from 286 to 166 of the 1,411 that 0.3.0 refuses. Since 0.6.0, a last line with a whole label is refused whatever its values and id: see [the measurement](../csv-summary-lines.md#every-last-line-named-total). Still read are such a line inside a file whose last line is a record, and sums or means with few digits. They have [the same bytes](../csv-summary-lines.md#same-bytes-two-meanings) as ordinary records.
  A [manifest](../export-manifests.md) decides it. Without one, it is a documented limit.
- **Cost:** A record without an id or a date whose whole text is a word such as `Subtotal` is refused, as in 0.3.0. So is [a last merchant](last-merchant-total-is-refused.md) named `Total`.
- **Test:** `tests/client/test_csv_summaries.py::test_sum_of_one_count_that_exceeds_all_records_is_refused` failed before the fix, and passes now. So do the three tests after it. So does `test_last_label_with_values_that_cannot_be_recomputed_is_refused`. `tests/client/test_manifests.py::test_summary_line_with_the_texts_of_a_record_is_refused` covers the rest with a manifest, and `tests/known_issues/test_csv.py` without one. `test_last_line_named_total_is_a_record_only_with_a_record_count` was seen to fail with 0.5.0, and passes.
