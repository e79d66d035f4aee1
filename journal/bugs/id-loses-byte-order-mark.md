# The first id of a CSV block lost its byte order mark

State: fixed. Harm: wrong answer.

- **Found by:** an independent, model-run test of the readers and the holder's client.
- **Symptom:** Of two ids that started with U+FEFF, the one in the first row lacked it in `labels.parquet`.
- **Cause:** pyarrow removes that mark from the start of every block that it parses.
- **Fix:** Such a block gets a second mark.
- **Cost:** None seen.
- **Test:** `tests/client/test_exports.py::test_first_id_of_a_block_keeps_its_byte_order_mark` failed before the fix, and passes. The case passes on processes.
