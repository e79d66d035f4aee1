# An old `BeginUpload` discards the corrected upload

State: fixed. Harm: lost data.

- **Found by:** an independent, model-run test of durability.
- **Symptom:** A complete upload was refused as replaced, although no other client ran.
- **Cause:** A `BeginUpload` replaced any unfinished upload of its name, and nothing ordered two of them.
- **Fix:** A fence key per holder and upload name; see [request-order.md](../request-order.md).
- **Cost:** One more round trip per upload, and one write per resumed upload.
- **Test:** `tests/coordinator/test_delayed_requests.py::test_delayed_start_of_an_upload_does_not_discard_its_correction` failed before the fix and
  passes with it. The reproduction script and its control pass.
