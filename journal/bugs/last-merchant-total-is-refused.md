# A last record of the merchant TOTAL is refused

State: open. Harm: false refusal.

- **Found by:** an independent, model-run test of the clients.
- **Symptom:** 71 of 400 such files without ids were refused, against 1 of 400 before the check of weighted means.
- **Cause:** The check took a quarter of ordinary records for weighted means, and another quarter for medians.
- **Fix:** It estimates the probability that a record is as near to the averages, or as large, and the limit is 1 in 400. Of 2,700 generated files of 20 to 400 rows that end in that merchant, 15 are refused in place of 413. The rest is given up: such a record has [the bytes of a weighted mean](../csv-summary-lines.md#same-bytes-two-meanings).
  Release 0.6.0 undid this, because it [let lines of totals in](totals-of-0-3-0-are-read.md), and a record count now decides such a file.
- **Cost:** Of 1,530 generated uploads with summary lines that were refused, 23 are now read: see [the measurement](../csv-summary-lines.md#last-lines-named-total).
- **Test:** `tests/known_issues/test_csv.py::test_last_record_of_the_merchant_total_is_read` is expected to fail.
