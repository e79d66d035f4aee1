# A download timed out while bytes were arriving

State: fixed. Harm: false refusal.

- **Found by:** an independent, model-run test of the clients.
- **Symptom:** It failed after a third of its bytes had arrived at a constant rate.
- **Cause:** Only complete shares counted as progress, and all shares arrive in parallel.
- **Fix:** The kernel's byte counters of each connection (`TCP_INFO`) count too. The short wait for surplus shares still counts only whole ones, so that one slow worker delays nothing.
- **Cost:** one system call per pending request and progress check; not timed.
- **Test:** `tests/client/test_connections.py::test_download_continues_while_bytes_arrive`; seen to fail before the fix and to pass with it. The reproduction script and its control pass.
