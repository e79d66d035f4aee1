# After a discarded interrupt, a command ignored all signals

State: fixed. Harm: hang or crash.

- **Found by:** an independent, model-run test of the clients, as a lead.
- **Symptom:** A `participate` that got SIGTERM during its start-up continued once, and then ignored later signals.
- **Cause:** The first signal disabled the handlers, to protect the cleanup. Python discards an exception in a finalizer or in a weak reference's callback, which every import runs.
- **Fix:** Signals are ignored only while the first exception exists. Once it is gone, a watchdog thread repeats the signal.
- **Cost:** Python still prints the discarded exception.
- **Test:** `tests/cli/test_interrupts.py::test_one_signal_ends_the_command` failed before the fix, and passes now.
