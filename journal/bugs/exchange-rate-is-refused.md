# A feature with only values such as `1` and `1.085` is refused

State: given up. Harm: false refusal.

- **Found by:** an independent, model-run test of this release's CSV changes.
- **Symptom:** Status 2, with the advice to pass `--decimal-separator`, if the bounds also admit 1085. Release 0.3.0 read the file.
- **Cause:** Other features do not decide the separator of a feature that has integers.
- **Fix:** None: [the same bytes](../csv-summary-lines.md#same-bytes-two-meanings) are the quantities 1 and 1085. Undoing the rule would read `12.500` beside `980` as 12.5 again,
  and exempting integers of one digit would do so for the prices `0` and `1.299`. A wrong answer is worse than this refusal.
- **Cost:** None.
- **Test:** `tests/known_issues/test_csv.py::test_rate_with_three_decimals_beside_an_integer_is_read` is expected to fail. The reproduction script still fails.
