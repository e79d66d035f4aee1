# After the upgrade, `participate` accepted the previous export in another row order

State: fixed. Harm: wrong answer.

- **Found by:** an independent, model-run test of the fix that added the outcomes to an upload's digest.
- **Symptom:** In a job with outcomes, the 400 rows of the previous night's upload by release 0.5.0 were saved again, in reverse order. Either release alone refuses them.
- **Cause:** That upload has only the digest of its features. It was compared with the longer one, and otherwise only in its own row order.
- **Fix:** The check for unchanged rows refuses the features of such an upload under any outcomes. They still do not identify it as this command's own upload, because the flags may differ.
- **Cost:** In the first job after the upgrade, an export with only new flags needs `--allow-unchanged`, as it did in release 0.5.0.
- **Test:** `tests/unattended/test_upload_identity.py::test_features_of_an_upload_without_outcome_digest_need_allow_unchanged` failed before the fix, and passes. The reproduction script passes.
