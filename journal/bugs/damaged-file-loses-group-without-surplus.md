# In a group of 3, one damaged file lost its object

State: fixed. Harm: lost data.

- **Found by:** an independent, model-run test of the checks without surplus answers.
- **Symptom:** committed labels and uploads were lost, with S = 0. No release had this bug.
- **Cause:** a repair needed D + 2 shares, which are all three.
- **Fix:** an object that a quorum stored survives at least one loss.
- **Cost:** that repair is [from D + 1 shares](repair-from-last-shares-spreads-wrong-share.md).
- **Test:** `tests/simulation/test_small_groups.py::test_smallest_group_can_repair_one_lost_share`, which was not run before the fix. The reproduction script passes; its control was not rerun.
