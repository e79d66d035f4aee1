# A manifest was ignored once its export had been compressed

State: fixed. Harm: lost data.

- **Found by:** an independent, model-run test of the reports and scores.
- **Symptom:** After `gzip accounts.csv`, `upload` saved 200 of 300 declared rows with status 0.
- **Cause:** Only one exact name was tried.
- **Fix:** Without a manifest of the exact name, those whose names differ in case, Unicode form, compression or format are checked. One for another format is skipped if its own export exists. Names that other tools use too count only with valid content.
- **Cost:** Each directory at or above an input is listed once.
- **Test:** `tests/client/test_manifests.py::test_manifest_under_a_variant_of_its_name_is_checked`; seen to fail before the fix and to pass with it. The reproduction script passes.
