# A delayed withdrawal removes a later, acknowledged upload

State: fixed. Harm: lost data.

- **Found by:** an independent, model-run test of the clients.
- **Symptom:** A `withdraw` timed out in a proxy, the corrected export was saved, and the old request then removed it.
- **Cause:** An upload that replaces an unfinished one has the same id.
- **Fix:** The withdrawal uses the upload's fence key; see [request-order.md](../request-order.md).
- **Cost:** One more round trip per withdrawal.
- **Test:** `tests/coordinator/test_delayed_requests.py::test_delayed_withdrawal_does_not_remove_an_upload_that_was_confirmed_later` failed before the
  fix and passes with it. The reproduction script and its control pass.
  The script was adapted to delay the sixth message of the tunnel instead of the fifth, which is now the read of the revision.
