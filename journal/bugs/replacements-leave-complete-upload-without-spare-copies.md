# Replacements of healthy workers left a complete upload without spare copies

State: fixed. Harm: lost data.

- **Found by:** an independent, model-run test of the operator's tools.
- **Symptom:** While a closed job validated an upload, three of six healthy workers were replaced within 8 s. One lost disk, with S = 1, then destroyed the upload, in 2 of 2 runs.
- **Cause:** [The first guard](replacement-during-validation.md) kept only the copies that a repair needs. The wait for earlier spares covered only acknowledged uploads and results.
- **Fix:** That wait covers complete uploads too. The replacement of an absent or hung worker, or during a failing validation, stays exempt.
- **Cost:** A second replacement waits for the repair of the upload, which may follow its validation.
- **Test:** `test_healthy_worker_is_not_replaced_while_an_earlier_spare_lacks_a_complete_upload` in `tests/simulation/test_validating_uploads.py` failed before the fix, and passes.
  The test of the first guard now disables this wait, which would prevent its set-up.
