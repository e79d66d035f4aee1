# Stalled connections to workers were never replaced

State: fixed. Harm: hang or crash.

- **Found by:** an independent, model-run test of the clients.
- **Symptom:** `participate` retried for ever on tunnels that a proxy kept open without relaying.
- **Cause:** Only coordinator connections were closed after a timeout.
- **Fix:** A transfer's timeout closes all worker connections, so that one timeout suffices for all groups. The first attempt also reconnected after half the timeout. It passed its tests, but was dropped: a transfer without a quorum then took 1.5 timeouts to fail.
- **Cost:** concurrent transfers of that client send their pending requests again.
- **Test:** `tests/client/test_connections.py::test_stalled_connections_are_replaced_after_a_timeout`; seen to fail before the fix and to pass with it. The reproduction script and its control pass.
