# The copy of a batch for its second computation could exceed the frame limit

State: fixed. Harm: hang or crash.

- **Found by:** an independent, model-run test of the checks without surplus answers.
- **Symptom:** a job of 40 holders in a group of 4 paused for good, with a frame of 282 MB. No release had this bug.
- **Cause:** the copy included one weight row per holder, which no batch limit counts. The limits of stored jobs do not count the copy at all.
- **Fix:** the weights are appended after the copy, and an input of more than 64 MiB per stripe is not reshared.
- **Cost:** both computations then read the same checked shares of that input.
- **Test:** `tests/lloyd/test_extreme_sizes.py::test_copy_of_a_batch_without_surplus_fits_a_frame` failed before the fix. The reproduction script passes; its control was not rerun.
