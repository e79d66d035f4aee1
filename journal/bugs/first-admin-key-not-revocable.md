# The administrator's first key cannot be revoked after its replacement

State: fixed. Harm: leak.

- **Found by:** an independent, model-run test of privacy.
- **Symptom:** The error advised installing a new key first, which left no certificate of the old one.
- **Cause:** `certificate install` overwrote the only copy.
- **Fix:** It first copies the certificate of each replaced key to `NAME.crt.replaced-ID`, and names that file. So does the error.
- **Cost:** None.
- **Test:** `tests/cluster/test_key_replacement.py::test_first_key_of_the_administrator_can_be_revoked_after_its_replacement` failed before the fix
  and passes with it. The reproduction script and its control pass.
