# In a group of 3 S + 2, D + 1 right shares with checksums counted as lost

State: fixed. Harm: lost data.

- **Found by:** an independent, model-run test of this release's fixes.
- **Symptom:** After S lost disks and one wrong share, an upload on Q workers was reported lost in 6 of 8 runs.
- **Cause:** The scan for losses required D + 2 shares, and a lost object got no repair.
- **Fix:** A job records whether all its shares have linear checksums. D + 1 of those are no loss.
- **Cost:** None.
- **Test:** `tests/simulation/test_linear_checksums.py::test_last_right_shares_with_checksums_are_not_lost_while_their_repair_waits` failed before the fix, and passes. So do the reproduction script and its control.
