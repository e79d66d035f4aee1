# A short pause let a repair spread a wrong share that it had just detected

State: fixed. Harm: wrong answer.

- **Found by:** an independent, model-run test of the checks without surplus answers.
- **Symptom:** in a group of 4, a job gave a wrong result after one worker paused for 2.5 s.
- **Cause:** an object needed D + 2 senders only after its repair had been given up, which takes ten failures.
- **Fix:** it needed them from the first failed check of such a repair. Now a share without a linear checksum [always does](../linear-checksums.md#shares-without-a-checksum).
- **Cost:** the repair waits for D + 2 senders.
- **Test:** `tests/simulation/test_small_groups.py::test_shares_that_failed_one_repair_are_not_repaired_from_too_few_to_check_them` failed before the fix. The reproduction script passes; its control was not rerun.
