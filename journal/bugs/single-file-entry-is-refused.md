# PowerShell's manifest of one file was refused

State: fixed. Harm: false refusal.

- **Found by:** an independent, model-run test of the reports and scores.
- **Symptom:** `ConvertTo-Json` wrote one object in place of the list `files`.
- **Cause:** Only a list of objects was accepted.
- **Fix:** One entry needs no list, and an entry may be a bare path.
- **Cost:** none.
- **Test:** `tests/client/test_manifests.py::test_files_may_be_one_entry_or_bare_paths`; seen to fail before the fix and to pass with it. The reproduction script passes.
