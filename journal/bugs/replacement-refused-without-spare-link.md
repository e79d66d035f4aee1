# A coordinator that was cut off from the only spare refused a replacement

State: fixed. Harm: false refusal.

- **Found by:** a model-run simulation of combined faults.
- **Symptom:** `cluster replace-worker` reported no responsive spare, although the other coordinator reached one.
- **Cause:** The coordinator decided from its own connections.
- **Fix:** It answers that it is unavailable if another coordinator reports such a spare, so the client asks that one.
- **Cost:** None.
- **Test:** `tests/simulation/test_worker_outages.py::test_replacement_is_left_to_the_coordinator_that_reaches_the_spare` failed before
  the fix, and passes. It was not repeated on real processes.
