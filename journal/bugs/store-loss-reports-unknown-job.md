# During a loss of the store, an existing job was reported as unknown

State: fixed. Harm: false refusal.

- **Found by:** an independent, model-run test of request histories.
- **Symptom:** `participate` exited with status 2.
- **Cause:** Availability was checked only at the start of a request.
- **Fix:** It is checked again before every response and refusal, and the store must not have lost writes in between.
- **Cost:** One more read of the store per request.
- **Test:** `tests/simulation/test_recovery.py::test_request_that_spans_a_wipe_does_not_report_an_unknown_job`. It failed before
  the fix, and passes. The reproduction script and its control pass.
