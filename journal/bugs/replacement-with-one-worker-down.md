# With one worker down, replacing a healthy one lost a complete upload

State: fixed. Harm: lost data.

- **Found by:** an independent, model-run test of the fixes to replacements and uploads.
- **Symptom:** The job was sealed with 500 of 1,500,500 rows, in 2 of 2 runs.
- **Cause:** [The first guard](replacement-during-validation.md) applied only if exactly enough responsive workers held the upload. With fewer, it took the upload for lost.
- **Fix:** A complete upload is judged by the rule for acknowledged ones, in which an absent worker may hold a share. Only the replacement of an absent or hung worker, or a failing validation, is exempt.
- **Cost:** None.
- **Test:** `test_healthy_worker_with_a_last_share_of_a_complete_upload_is_not_replaced[1]` in `tests/simulation/test_validating_uploads.py` fails without the fix. The case passes on processes.
