# A worker whose inventory exceeds 64 MiB reconnects in a loop

State: fixed. Harm: hang or crash.

- **Found by:** an independent, model-run test of the limits.
- **Symptom:** With ten years of nights and 300 Mbit/s, no quorum became responsive.
- **Cause:** The worker queued its whole inventory, and then closed the connection for a backlog that is meant to detect a coordinator that has stopped reading.
- **Fix:** The limit is 64 MiB beyond that first inventory.
- **Cost:** A stopped coordinator can hold that much more of a worker's memory.
- **Test:** The last test of `tests/coordinator/test_job_history.py` failed before the fix.
