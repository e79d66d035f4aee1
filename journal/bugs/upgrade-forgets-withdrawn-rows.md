# After an upgrade, `participate` uploaded withdrawn rows again

State: fixed. Harm: wrong answer.

- **Found by:** an independent, model-run test of the operator's tools.
- **Symptom:** A restart undid a withdrawal that was made under 0.2.0 or 0.3.0.
- **Cause:** Those withdrawals have no content digest.
- **Fix:** They are compared by their fingerprint.
- **Cost:** None. Under another name or row order, such rows cannot be recognized.
- **Test:** `tests/upgrade/test_missing_fields.py::test_withdrawal_without_a_content_digest_is_recognized_by_its_fingerprint` failed
  before the fix, and passes. The reproduction script and its control pass.
