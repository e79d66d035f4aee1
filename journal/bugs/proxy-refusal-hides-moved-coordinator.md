# A proxy's refusal hid a moved coordinator

State: fixed. Harm: false refusal.

- **Found by:** an independent, model-run test of the clients.
- **Symptom:** Once the proxy refused the coordinator's old address, the client never asked the workers for the new one.
- **Cause:** A rejection of every connection ended the call at once, and cancelled that search.
- **Fix:** The rejection is raised when the search has ended, or at the timeout.
- **Cost:** A client that every process rejects first tries 2 S + 1 workers.
- **Test:** `tests/client/test_coordinator_pool.py::test_rejected_address_hides_no_moved_coordinator`; seen to fail before the fix and to pass with it. The reproduction script passes.
