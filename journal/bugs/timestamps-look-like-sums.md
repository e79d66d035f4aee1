# Large, nearly constant features among sentinels are refused as sums

State: open. Harm: false refusal.

- **Found by:** an independent, model-run test of this release's CSV changes.
- **Symptom:** Files with ids were refused: 4 of 506 with dates or epoch seconds and a sentinel such as -999, and 1 of 253 with noisy coordinates and gaps. So were 6 of 120 with timestamps of one day. Release 0.3.0 reads the first five.
- **Cause:** Probably one value plus some sentinels equals the next value within the relative tolerance of a sum.
- **Fix:** None was tried. Every search for summary lines uses that tolerance, and a change would need the rates of both errors measured again.
- **Cost:** Such a file needs `--allow-totals`.
- **Test:** `tests/known_issues/test_csv.py::test_timestamps_among_sentinels_are_read` is expected to fail.
