# Unquoted TSV was refused if a text started with a quote

State: fixed. Harm: false refusal.

- **Found by:** an independent, model-run test of the input files.
- **Symptom:** `"Best" Pizza` was reported as malformed quoting.
- **Cause:** Every file was read with quoting.
- **Fix:** At the first field that starts with a quote, a tab-separated file without quotes in its header is scanned. If its quoting is malformed, and not [by truncation](truncated-tsv-is-read.md), all its
  quotes are text. Deciding by record would give the ids of one file two readings. `"big` and a later `55"`, without other quotes, stay refused:
  the same bytes are one quoted text with line breaks.
- **Cost:** One more scan of such a file, without parsing (predicted).
- **Test:** `tests/client/test_csv_records.py::test_ordinary_file_is_read` failed with release 0.3.0, and passes now.
