# A summary line with few digits is read, and an address that reads as records is refused

State: given up. Harm: wrong answer.

- **Found by:** generated files, while the other CSV bugs were fixed.
- **Symptom:** An unlabelled mean of one feature, or an unlabelled total of one small part among hundreds, becomes a record. Some multi-line addresses are refused.
- **Cause:** The same bytes are also an ordinary export, or a file with two stray quotes: see [csv-summary-lines.md](../csv-summary-lines.md#same-bytes-two-meanings).
- **Fix:** None is possible from the bytes. A looser limit would refuse more than 1 ordinary night in 10,000.
- **Cost:** None.
- **Test:** the first two tests in `tests/known_issues/test_csv.py` are expected to fail.
