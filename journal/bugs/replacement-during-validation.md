# Replacements of healthy workers lost an upload that was being validated

State: fixed. Harm: lost data.

- **Found by:** an independent, model-run test of the operator's tools.
- **Symptom:** Four successive replacements in a group of 6, without a fault, sealed a closed job with 500 of 1,500,500 rows, in 2 of 2 runs.
- **Cause:** `replace-worker` counted only acknowledged uploads and results, which were small and soon repaired.
- **Fix:** A healthy worker is not replaced while a complete upload would be unrepairable without it, as [for a cancelled job](replacement-loses-complete-upload.md).
- **Cost:** Such a replacement waits for a repair or for the validation.
- **Test:** `test_healthy_worker_with_a_last_share_of_a_complete_upload_is_not_replaced` in `tests/simulation/test_validating_uploads.py` fails without the fix. On processes, the job had all its rows.
