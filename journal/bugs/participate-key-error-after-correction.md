# `participate` raised `KeyError` after a correction under another name

State: fixed. Harm: hang or crash.

- **Found by:** an independent, model-run test of the clients.
- **Symptom:** The verified result was saved, and the status was 1.
- **Cause:** The command printed the labels of its first receipt's name.
- **Fix:** `on_receipt` also receives the upload that the verification found, if it differs.
- **Cost:** none predicted.
- **Test:** `tests/unattended/test_participate.py::test_command_accepts_a_correction_under_another_name`; seen to fail before the fix and to pass with it. The reproduction script and its control pass.
