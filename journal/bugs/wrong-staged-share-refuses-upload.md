# One missing and one wrong staged share got a valid upload refused

State: fixed. Harm: false refusal.

- **Found by:** an independent, model-run test of the checks without surplus answers.
- **Symptom:** with no worker down, the validation failed until it was given up.
- **Cause:** a discard needed Q other copies, but staged shares are repaired only once fewer than Q remain.
- **Fix:** Q - 1 other copies suffice for staged shares.
- **Cost:** none.
- **Test:** `tests/simulation/test_small_groups.py::test_valid_upload_is_acknowledged_with_one_staged_share_missing_and_one_wrong` failed before the fix. The reproduction script passes; its control was not rerun.
