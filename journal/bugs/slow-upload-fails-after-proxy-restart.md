# One proxy restart failed an upload over a slow link

State: fixed. Harm: false refusal.

- **Found by:** an independent, model-run test of the clients.
- **Symptom:** It timed out while bytes flowed on the new tunnels.
- **Cause:** Bytes counted as progress only during a request's first attempt.
- **Fix:** They count for its first five transmissions. Without any limit, connections that always close midway would never time out; `test_upload_whose_connections_always_close_times_out` checks that.
- **Cost:** none predicted.
- **Test:** `tests/client/test_connections.py::test_slow_upload_continues_after_its_connections_were_closed`; seen to fail before the fix and to pass with it. The reproduction script and its control pass.
