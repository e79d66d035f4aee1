# A damaged later bzip2 stream ends the file

State: fixed. Harm: wrong answer.

- **Found by:** an independent, model-run test of the input files.
- **Symptom:** 3,000 of 10,000 rows with status 0.
- **Cause:** `bz2.open` takes an error at the start of a later stream for trailing data.
- **Fix:** `sources/bzip2.py` chains the library's decompressors and passes every error on. The same flips in gzip were already refused.
- **Cost:** Padding after the last stream is refused.
- **Test:** `tests/client/test_exports.py::test_no_flipped_bit_of_a_later_stream_removes_rows` failed before the fix and passes with it. The
  reproduction script and its control pass.
