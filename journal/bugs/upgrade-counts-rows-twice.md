# After an upgrade from 0.1.0, saved rows could be added again

State: fixed. Harm: wrong answer.

- **Found by:** an independent, model-run test of upgrades.
- **Symptom:** `participate` called its own saved rows other rows, and the advised `--name` counted them twice.
- **Cause:** Manifests of 0.1.0 have no `content_digest`, and a missing digest counted as different.
- **Fix:** The client receives those uploads with the job's settings, and compares their fingerprints, which only it can compute. A fingerprint depends on the row order, so a reordered copy of such an upload is not recognized: 0.1.0 stored nothing that could show it. Refusing every upload with an equal row count was rejected as a false refusal.
- **Cost:** one protocol field.
- **Test:** `tests/upgrade/test_upgrade.py::test_saved_rows_of_the_release_are_recognized_under_any_name`; seen to fail before the fix and to pass with it. The reproduction script and its control pass.
