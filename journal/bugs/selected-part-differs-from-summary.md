# A selected Parquet part could differ from `_metadata`

State: fixed. Harm: wrong answer.

- **Found by:** an independent, model-run test of the holder's client.
- **Symptom:** A partition whose part had other rows than `_metadata` lists was read. Beside an unreadable partition, not even the names were compared.
- **Cause:** For a subset only names were compared, and a permission error skipped that too.
- **Fix:** Each input part must have the row count of its row groups in `_metadata`, whatever the other partitions allow.
- **Cost:** One more read of each selected footer.
- **Test:** `tests/client/test_parquet_summaries.py::test_selected_part_must_have_its_declared_row_count` and `test_unreadable_partition_disables_no_check_of_another`; seen to fail before the fix and to pass with it.
