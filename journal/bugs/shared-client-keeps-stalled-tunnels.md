# A shared client neither timed out nor replaced stalled tunnels

State: fixed. Harm: hang or crash.

- **Found by:** an independent, model-run test of the clients.
- **Symptom:** With a timeout of 6 s and new downloads at shorter intervals, 11 of 12 were still blocked after 48 s.
- **Cause:** A call's progress was that of its connection, and the proxy's kernel acknowledged each new request.
- **Fix:** Sent bytes count for a call only until the connection has once had nothing left to send.
- **Cost:** None.
- **Test:** `tests/client/test_connections.py::test_later_requests_on_a_stalled_connection_are_no_progress_of_an_earlier_one` failed before the fix, and passes. So do the reproduction script and its control.
