# Under rotating pauses, a job reported `paused` while a repair waited

State: fixed. Harm: hang or crash.

- **Found by:** an independent, model-run fault test.
- **Symptom:** With seed 400311, a rotation every 30 s and 90 ms of latency, a job reported `paused` although only S workers were.
- **Cause:** A repair's frames were queued behind those of all older attempts, so a resumed worker got them after its backlog. After 10 s without its
  inputs a task counted as stalled, even while their repair advanced.
- **Fix:** A repair that a task waits for has the priority of an update. While such a repair advances, no task that lacks inputs counts as stalled.
  Retries do not count, so a repair that keeps failing is still reported.
- **Cost:** `Plan.is_urgent` is new in protocol version 5. Not measured.
- **Test:** `tests/simulation/test_rotating_pauses.py`. The tests of the priority and of an advancing repair failed without the fix, and pass. The
  schedule of seed 400311 is in the same file, rebuilt from its description. It fails on 94723cb, but other changes had made it pass before this fix.
