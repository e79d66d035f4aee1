# Workers behind a slow link were reported as having wrong clocks

State: fixed. Harm: wrong answer.

- **Found by:** an independent, model-run test of sites.
- **Symptom:** With 0.5 Mbit/s and 10% loss, a correct clock was reported as 17 to 19 s behind.
- **Cause:** The report compared a heartbeat's time with that of its arrival.
- **Fix:** It adds the heartbeat's measured delay, and the possible delay of the connection's fastest one, as the cluster's time does.
- **Cost:** A slow clock is reported only once it exceeds 10 s and the delay of its connection's first heartbeat.
- **Test:** `tests/status/test_simulated.py::test_delayed_heartbeats_are_no_clock_skew` failed before the fix, and passes.
