# A name in another Unicode form was reported missing

State: fixed. Harm: false refusal.

- **Found by:** an independent, model-run test of the reports and scores.
- **Symptom:** A manifest had a path in NFD, and the disk in NFC. Columns failed likewise, also for a no-break space.
- **Cause:** Names were compared by code points.
- **Fix:** Without an exact match, they are compared in NFC. A holder's consent to outcomes uses the same rule as the columns.
- **Cost:** none.
- **Test:** `tests/client/test_manifests.py::test_path_may_be_listed_in_another_unicode_form` and `test_column_may_be_named_in_another_unicode_form`; seen to fail before the fix and to pass with it. The reproduction script passes.
