# A replaced worker completed the old placement's quorum, and a succeeded job was lost

State: fixed. Harm: lost data.

- **Found by:** an independent, model-run test of the operator's tools.
- **Symptom:** The recovery undid the replacement, and deleted its last copies.
- **Cause:** Only current members got the new placement.
- **Fix:** Replaced workers and spares store it too. A spare that misses a reconciliation stays trusted, so its placement starts
  another one. Copies count only on workers that hold the placement.
- **Cost:** A replacement with an unknown outcome may apply when its spare returns.
- **Test:** `tests/simulation/test_recovery.py::test_replaced_worker_does_not_complete_the_quorum_of_the_earlier_placement`. It
  failed before the fix, and passes. The reproduction script and its control pass.
