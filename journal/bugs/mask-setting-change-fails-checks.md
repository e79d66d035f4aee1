# After a change of `compact_masks`, workers read stored masks in the wrong format

State: fixed. Harm: wrong answer.

- **Found by:** an independent, model-run test of operations.
- **Symptom:** after a rolling restart with the new setting, a group of 4 succeeded with most labels wrong. Larger groups failed a check in every batch with masks, and repeated it without them.
- **Cause:** nothing recorded a mask's format. The coordinator derived it from its current cluster file.
- **Fix:** a mask's name has a digest of its whole format, and a batch gets only masks whose names match. A job keeps the form of the masks that it has, and masks of any other format are deleted.
  Discarding all masks at the change was rejected, because it would lose a night's preparation.
- **Cost:** 17 more characters per name. No mask outlives its worker's process, so nothing is migrated.
- **Test:** `tests/masks/test_simulation.py::test_masks_are_used_in_their_own_format_after_the_setting_changes` failed in both directions before the fix. The reproduction script and its control pass in a group of 4.
