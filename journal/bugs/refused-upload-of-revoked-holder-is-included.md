# A removed holder's upload is reported as refused, and then included

State: fixed. Harm: leak.

- **Found by:** an independent, model-run test of privacy.
- **Symptom:** `PermissionDeniedError` during the validation, and all rows in the job afterwards.
- **Cause:** The client passed on a handshake's error after it had submitted the upload, and the acknowledgement ignored revocations.
- **Fix:** After a submission, or a second copy of any change, that error becomes `UnavailableError`. The coordinator discards a removed holder's
  validating uploads, and an acknowledgement is conditional on the absence of the revocation.
- **Cost:** None.
- **Test:** `tests/coordinator/test_complete_uploads.py::test_removal_of_a_holder_discards_its_unacknowledged_upload_and_is_no_refusal` failed before
  the fix and passes with it. The reproduction script and its control pass.
