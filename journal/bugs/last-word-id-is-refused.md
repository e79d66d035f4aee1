# A last CSV record with a word below numeric ids can be refused

State: given up. Harm: false refusal.

- **Found by:** a model-run test of this release's fixes.
- **Symptom:** A last id such as `guest` got 16 of 36 files with one feature refused. 0.3.0 reads them.
- **Cause:** A single word below numeric ids, with values near the means or medians, counts as a pivot table's margin in any language.
- **Fix:** None is possible: such a margin has [the same bytes](../csv-summary-lines.md#same-bytes-two-meanings). Removing the rule would read those margins as records, which is worse.
- **Cost:** None.
- **Test:** `test_last_record_with_a_word_as_its_id_is_read` in `tests/known_issues/` is expected to fail.
