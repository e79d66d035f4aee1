# Drifting records with optional ids were refused as means

State: fixed. Harm: false refusal.

- **Found by:** an independent, model-run test of the readers and the holder's client.
- **Symptom:** 4 of 300 files of prices in which 7% of the ids were empty were refused for row 0 or 1. Never released.
- **Cause:** [A line without an id](summary-lines-without-ids-are-read.md) lost the exemption for drifting features, for a section of any length.
- **Fix:** It loses it only for a section that ends at the next line without an id, or for the rest of the file.
- **Cost:** Where records lack ids too, such a line of means keeps [the exemption](partial-summaries-are-read.md).
- **Test:** `tests/client/test_csv_summaries.py::test_drifting_records_with_optional_ids_are_read` failed before the fix, and passes. The case passes on processes.
