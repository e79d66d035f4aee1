# Storing a lost upload again changed the order of `labels.npy`

State: fixed. Harm: wrong answer.

- **Found by:** an independent, model-run test of the clients.
- **Symptom:** 994 of 1,500 labels were wrong in the order of the holder's receipts.
- **Cause:** The replacement got a new `sequence`.
- **Fix:** It also keeps `original_sequence`, which orders the holder's uploads and labels. Reusing the `sequence` was rejected: the view and the recovery rely on its growth.
- **Cost:** one optional field in manifests.
- **Test:** `tests/coordinator/test_losses.py::test_upload_that_is_stored_again_keeps_its_order`; seen to fail before the fix and to pass with it. The reproduction script and its control pass.
