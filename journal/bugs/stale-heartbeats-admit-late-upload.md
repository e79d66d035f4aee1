# An upload that begins after the cutoff is acknowledged

State: fixed. Harm: wrong answer.

- **Found by:** an independent, model-run test of the request histories.
- **Symptom:** After a pause of the coordinator and then of most workers, an upload that began 15 s after the cutoff changed the centers.
- **Cause:** A heartbeat that had waited in a socket made its worker's clock look slow by the length of the pause, and that value served as an upper
  bound of the time.
- **Fix:** Heartbeats also carry the monotonic clock. The coordinator measures each one's delay against the fastest of its connection, and adds it to
  the upper bound. Rejected: keeping the greatest offset, which would ignore the correction of a fast clock.
- **Cost:** 9 more bytes and a field name per heartbeat.
- **Test:** `tests/simulation/test_delayed_heartbeats.py` failed before the fix and passes with it. The reproduction script and its control pass.
  The script is no evidence for this fix by itself: a resumed coordinator now also refuses that upload because too few workers have reported.
