# Memory grows with the pages of a Parquet file

State: open. Harm: false refusal.

- **Found by:** an independent, model-run test of the clients.
- **Symptom:** A dry run on fastparquet's default output with 32 features took 420 MiB for 1.5 million rows and 994 MiB for 6 million. The same rows from pyarrow took about 305 MiB.
- **Cause:** pyarrow holds a whole page of each column. That writer probably makes one page per row group.
- **Fix:** None was tried. As for [categorical ids](categorical-ids-grow-memory.md), it needs a decoder of our own.
- **Cost:** That memory.
- **Test:** `tests/known_issues/test_memory.py::test_memory_for_one_page_per_column_does_not_grow_with_the_row_count` is expected to fail.
