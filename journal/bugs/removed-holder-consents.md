# A removed holder's consent lowered T

State: fixed. Harm: leak.

- **Found by:** an independent, model-run test of privacy.
- **Symptom:** A consent that preceded `holder remove` lowered T for that holder's retained results. One under an expired certificate counted too.
- **Cause:** Only the key's revocation was checked.
- **Fix:** The identity's revocation and the certificate's validity period are checked too.
- **Cost:** Such a file in the directory of consents must be removed.
- **Test:** `tests/reconfiguration/test_consent.py::test_consent_of_a_removed_holder_is_refused` and `test_consent_under_an_expired_certificate_is_refused`; seen to fail before the fix and to pass with it. The reproduction script passes.
