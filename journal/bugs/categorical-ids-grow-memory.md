# Memory grows with categorical ids

State: given up. Harm: false refusal.

- **Found by:** an independent, model-run test of the input files.
- **Symptom:** `score` took 310 MiB for 1 million rows and 1,050 MiB for 8 million.
- **Cause:** Each batch carried the column's whole dictionary.
- **Fix:** Such a column is read without the stored Arrow schema, as plain values, which gave 214 and 526 MiB. Releasing each row group before the
  next gives 211 and 412 MiB. The rest remains: the writer puts all categories in one page of every row group, 80 MB here, and pyarrow holds 2.7 times
  a page. Any row may refer to any category, so a bound needs a Parquet decoder of our own that keeps that page on disk. That was not tried.
  Other ways to decode the id column failed. Their peak MiB at 1 and 8 million rows, against 116 and 306: the system allocator 110 and 324, batches of 1,024 rows 106 and 298,
  a memory map 119 and 476, dictionary arrays 200 and 716, and Polars' streaming reader 224 and 822.
- **Cost:** Saved ids have no dictionary type.
- **Test:** `tests/client/test_exports.py::test_block_of_categorical_ids_does_not_carry_every_category` failed before the fix and passes with it. The
  reproduction script, whose limit is a factor of 2, passes narrowly. `tests/known_issues/test_memory.py` shows the remainder.
