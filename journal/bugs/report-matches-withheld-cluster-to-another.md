# `report --previous` hid a rise in fraud behind a wrong match

State: fixed. Harm: wrong answer.

- **Found by:** an independent, model-run test of a bank's nights.
- **Symptom:** After a warm start, one cluster was withheld on each night. The two were matched to each other, so a rise from 0% to 80% was not listed.
- **Cause:** Mutually nearest released centers overrode the matches by index.
- **Fix:** After a warm start, an index that either job withholds matches only itself. Otherwise, while a cluster is unmatched, a moved one's match does not excuse its elevated rate.
- **Cost:** none.
- **Test:** `tests/outcomes/test_changes.py::test_cluster_that_is_withheld_in_either_job_keeps_its_index_after_a_warm_start`; seen to fail before the fix and to pass with it. The reproduction script passes.
