# `score` gave fraud an ordinary cluster's label when its center was withheld

State: fixed. Harm: wrong answer.

- **Found by:** a model-run trial of a bank's use.
- **Symptom:** One bank had 52 rows of a pattern and a second had one. All 93 new rows of that pattern got an ordinary cluster's label, with status 0.
- **Cause:** `score` chose among the released centers, and its output did not say so.
- **Fix:** [A private estimate of the center, and two columns](../center-estimates.md) that mark estimated and uncertain labels.
- **Cost:** A verified download has one more file, which may contain a row. About 1% to 2% of ordinary rows are marked while any center is withheld.
- **Test:** `tests/cli/test_withheld_scores.py` failed on release 0.4.0 with 93 wrong labels, and passes with the fix.
