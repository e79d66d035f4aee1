# A spare with a full disk got a position beside a healthy one

State: fixed. Harm: hang or crash.

- **Found by:** an independent, model-run test of the operator's tools.
- **Symptom:** The spare was never repaired, so one killed worker paused the job.
- **Cause:** [The choice](spare-with-faulty-disk-is-chosen.md) considered only failed writes. An idle spare writes only records, which fit in its reserve.
- **Fix:** Spares with at least half as much free space as the best one come first.
- **Cost:** None.
- **Test:** `tests/simulation/test_replacements.py::test_spare_without_free_space_is_the_last_choice` failed before the fix, and passes. So does the finder's script.
