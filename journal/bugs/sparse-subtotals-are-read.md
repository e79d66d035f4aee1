# Subtotals of inner CSV sections were read among many zeros or nulls

State: fixed. Harm: wrong answer.

- **Found by:** an independent, model-run test of this release's CSV changes.
- **Symptom:** An unlabelled line with the sums of an inner section was saved as a record if 70% of the values were zeros or 40% were nulls.
- **Cause:** The search found the sums, but took no evidence from them. A feature with mostly zeros has a median deviation of 0, and independence was measured on complete records, which nulls make rare.
- **Fix:** Such sums get [a second estimate](../csv-summary-lines.md#sums-among-zeros-and-nulls), from each feature's nonzero values. Three features must be linearly independent in the section.
  Lines with fewer such sums are still read, because a settlement has [the same bytes](../csv-summary-lines.md#same-bytes-two-meanings). So are some whose three sums have too few digits for the file's length, and many with 90% zeros.
  A [manifest](../export-manifests.md) decides it. Without one, it is a documented limit.
- **Cost:** A record with the sums of adjacent rows in every feature, three of them independent, needs `--allow-totals`, as it does without zeros. The candidate search of 50,000 rows with 32 such features took 0.61 to 0.72 CPU seconds instead of 0.52 to 0.73.
- **Test:** `test_subtotal_among_zeros_or_nulls_is_refused` and `test_subtotal_of_five_sparse_features_is_refused` in `tests/client/test_csv_sparse_sums.py` failed before the fix, and pass. Of files with 6,000 rows, 8 features and 70% zeros, uploads to a cluster refused the one with a section of 3,000 rows and 4 of 6 with one of 8 rows. `tests/client/test_manifests.py::test_summary_line_with_the_texts_of_a_record_is_refused` covers the rest with a manifest.
