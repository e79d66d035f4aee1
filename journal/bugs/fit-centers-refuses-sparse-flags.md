# `fit-centers` refuses sparse 0/1 features

State: fixed. Harm: false refusal.

- **Found by:** an independent, model-run test of this release's fixes. No release had the bug.
- **Symptom:** 5,000 rows of 32 flags, 2% of them set, yielded only 34 of 64 sets.
- **Cause:** The new omission of remote groups compared distances with the spread of the other rows. If those were equal, it was 0, and any further row was remote. Conversely, a few ordinary rows beside many equal ones hid a truly remote group, which stayed in the mean.
- **Fix:** The spread ignores copies of the typical row. If only copies remain, it is the whole sample's median nonzero distance. Skipping a spread of 0 would have kept a remote group beside equal rows. Replacing only a spread of 0 left 24 of the refusals below, and the hidden group.
- **Cost:** More than three rows beside equal ones now stay in their mean, unless they are remote by the whole sample's scale. Of 256 fits on sparse flags, counts, scaled flags and amounts, 47 were refused that the previous release accepts; now 9 are, all of scaled flags or lognormal amounts. Without the rule for remote groups it is 6.
- **Test:** In `tests/client/test_initial_centers.py`, `test_fitted_centers_of_sparse_flags` fails in all 3 cases without the fix, and `test_fitted_centers_omit_a_remote_group_beside_equal_rows` in 2 of 4. The reproduction script and its control pass.
