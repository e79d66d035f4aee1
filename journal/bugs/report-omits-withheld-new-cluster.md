# `report --previous` denied a new fraud cluster whose center was withheld

State: fixed. Harm: wrong answer.

- **Found by:** an independent, model-run test of a bank's nights.
- **Symptom:** A warm start added a cluster with a rate of 80%. The report said that no cluster had a newly elevated rate.
- **Cause:** Only matched clusters and released centers were tested.
- **Fix:** An added index is new. After another start, unmatched elevated clusters are listed unless the remaining previous clusters can explain them all. The text also no longer denies a change of rates that it could not compare.
- **Cost:** Without a warm start, a cluster that was elevated before can be listed beside the new one.
- **Test:** `tests/outcomes/test_changes.py::test_added_cluster_is_new_although_its_center_is_withheld`; seen to fail before the fix and to pass with it. The reproduction script passes.
