# Small CSV uploads are refused as having totals

State: given up. Harm: false refusal.

- **Found by:** an independent, model-run test of the clients, as a lead.
- **Symptom:** 4 of about 2,700 ordinary exports, each of 5 rows, got status 2. [Further measurements](../csv-summary-lines.md#small-uploads) found much higher rates for counts and list prices.
- **Cause:** Any of many counts could be a trailer's row count. A 4 among zeros and ones was an outlying sum. Equal list prices had no estimated grid. Loose sums in most files counted at any position.
- **Fix:** A trailer has at most 3 other values, a largest value of 1 to 3 counts as one more, equal values are their own grid, and loose sums need one position. Inside a file, rounded multiples of one price count as a grid (`test_small_upload_of_list_prices_is_read`). Uploads of a few dozen rows stay above 1 refusal in 10,000, because small files with real totals or trailers have the same bytes.
- **Cost:** Of 768 generated uploads with totals, 635 are refused in place of 640. Those 5 have the sum of only one count. A total of a few list prices that other lines follow is read, unless [three files have one](subtotals-of-list-prices-are-read.md).
- **Test:** Four tests in `tests/client/test_csv_summaries.py`, from `test_record_with_the_row_count_among_many_other_values_is_no_trailer` on, failed before the fix, and pass now. `tests/known_issues/test_csv.py::test_last_count_that_equals_the_row_count_of_a_small_upload_is_read` is expected to fail.
