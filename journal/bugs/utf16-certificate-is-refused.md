# `certificate install` refused a UTF-16 file with an obscure error

State: fixed. Harm: false refusal.

- **Found by:** an independent, model-run test of the reports and scores.
- **Symptom:** A certificate that Windows PowerShell had redirected to a file gave a library's "MalformedFraming".
- **Cause:** The bytes went to the PEM parser unchanged.
- **Fix:** Requests and issued certificates with a UTF-16 BOM are decoded first.
- **Cost:** none.
- **Test:** `tests/cluster/test_key_replacement.py::test_request_and_certificate_may_be_saved_on_windows`; seen to fail before the fix and to pass with it. The reproduction script passes.
