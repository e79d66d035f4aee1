# `participate` reported invalid input after it had saved its upload

State: fixed. Harm: wrong answer.

- **Found by:** an independent, model-run test of the clients.
- **Symptom:** The export was written again while the command waited. It raised `InvalidInputError`, which means that nothing was saved, although the job had its rows.
- **Cause:** The choice of the error class ignored the receipt.
- **Fix:** No error after a receipt is an `InvalidInputError`, and the message names the saved upload.
- **Cost:** none.
- **Test:** `tests/unattended/test_upload_identity.py::test_export_that_is_replaced_after_the_receipt_is_no_invalid_input`; seen to fail before the fix and to pass with it. The reproduction script passes.
