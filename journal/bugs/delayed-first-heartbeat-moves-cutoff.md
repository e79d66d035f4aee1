# Links that connect during a delay set the cluster's time back

State: fixed. Harm: wrong answer.

- **Found by:** a model-run test of this release's fixes.
- **Symptom:** With a delay of 4 s, a withdrawal 1.5 s after the cutoff was confirmed.
- **Cause:** A connection's first heartbeat had no faster one to be compared with.
- **Fix:** Its delay is at most the time since the handshake. Within that margin, the coordinator's own clock counts. A slow coordinator clock
  together with such a delay is still not detected.
- **Cost:** A fast coordinator clock can refuse uploads up to one round trip before the cutoff.
- **Test:** `tests/simulation/test_delayed_heartbeats.py::test_delayed_first_heartbeats_do_not_set_the_time_back` failed before the fix and passes
  with it. The reproduction script and its control pass.
