# A summary line with few digits is read, and an address that reads as records is refused

State: partly fixed. Harm: wrong answer.

- **Found by:** generated files, while the other CSV bugs were fixed.
- **Symptom:** An unlabelled mean of one feature, or an unlabelled total of one small part among hundreds, becomes a record. Some multi-line addresses are refused.
- **Cause:** The same bytes are also an ordinary export, or a file with two stray quotes: see [csv-summary-lines.md](../csv-summary-lines.md#same-bytes-two-meanings).
- **Fix:** None is possible from the bytes. A looser limit would refuse more than 1 ordinary night in 10,000.
  A [manifest](../export-manifests.md) decides it. Without one, it is a documented limit.
- **Cost:** None.
- **Test:** `tests/client/test_manifests.py::test_summary_line_with_the_texts_of_a_record_is_refused` and `test_count_ends_a_false_refusal` pass with a manifest. Without one, the address in `tests/known_issues/test_csv.py` is expected to fail.
