# A correctly escaped Spark file lost rows

State: fixed. Harm: wrong answer.

- **Found by:** an independent, model-run test of the input files.
- **Symptom:** 1,200 labels for 2,000 rows after `"PIZZA 12\""`, a null written as `""`, and a later `", LONDON"`. Within one line, `"a\"",1,2,",7,9,b"` also had two readings.
- **Cause:** Each record was read with doubled quotes if that was possible, even if the reading left a quote in an unquoted field, which no RFC 4180 writer does.
- **Fix:** From a record with `\"` on, both strict readings are tried, and the one that stays valid for longer is used. After they disagree on whether a byte
  is quoted, they cannot agree again, so one fails. If the shorter one is still inside a field, up to 4 MiB more are read first. The file is now read exactly.
  Only accepting `""` as a null in the check for enclosed records would have refused it, and missed the case within one line.
- **Cost:** Blocks with `\"` are matched by two regular expressions: 0.9 CPU seconds for 300,000 rows of escaped JSON, in one run.
- **Test:** `tests/client/test_csv_records.py::test_ordinary_file_is_read` and `test_generated_quoting_is_read_exactly`. Each failed with release 0.3.0, and passes now. The reproduction script and its control pass.
