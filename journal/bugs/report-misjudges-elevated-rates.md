# `report --previous` misjudged elevated rates

State: fixed. Harm: wrong answer.

- **Found by:** an independent, model-run test of a bank's nights.
- **Symptom:** A rise from 0% to 10% was not listed, and was listed on the next night, when an unrelated cluster crossed 16,384 rows.
- **Cause:** The overall rate was a ratio of sums of sizes that are rounded to powers of 4.
- **Fix:** The released values determine only a range of that rate, also with the job's row count and the holder's own sizes. Tonight's rates are compared with its lowest value, so none is missed. A previous rate excuses a cluster if it exceeded the highest threshold of its own night, or if it exceeded tonight's and has not risen. Releasing the overall rate was rejected: it needs a protocol step and a part of epsilon.
- **Cost:** A rate below twice the true overall rate can be listed once. The report asks for the previous job's status.
- **Test:** `tests/outcomes/test_changes.py::test_size_class_of_another_cluster_decides_no_elevated_rate`; seen to fail before the fix and to pass with it. The reproduction script passes. The same file simulates 150 chains of 6 nights, with noise, rounding, added clusters and 30% withheld centers:

| Start | Code | Missed, of 248 newly elevated | Listed, of those that have not risen | Wrong matches |
|---|---|--:|--:|--:|
| Warm | Before | 52 | 128 of 5,082 | 454 |
| Warm | After | 0 | 10 of 5,082 | 0 |
| Cold | Before | 94 | 324 of 5,041 | |
| Cold | After | 8, all reported as incomparable | 482 of 5,041 | |
