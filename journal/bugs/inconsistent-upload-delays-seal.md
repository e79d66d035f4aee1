# Under rotating pauses, an inconsistent upload delayed the seal of a small group

State: fixed. Harm: hang or crash.

- **Found by:** an independent, model-run fault test.
- **Symptom:** In a simulated group of 6, such an upload was refused at 8 s without pauses. With a rotation every 5 s, three seeds gave 69 s, and twice
  over 120 s.
- **Cause:** Where the shares cannot rule out a faulty worker, attempts omit workers in turn. Each then needs a worker that the next rotation pauses.
- **Fix:** A group with Q - D - 1 of at least 2 max(S, 2) refuses an upload with many inconsistent shares in one attempt. Since the degree check
  [detects a worker's own errors](faulty-worker-gets-upload-refused.md), a smaller group refuses it after two attempts that no single wrong share explains.
  Three seeds each in groups of 5 and 6 gave 5.0 to 5.7 s. A group of 4 has one syndrome, and took 57, 62 and 97 s. One sweep instead of two gave 32, 22 and 52 s.
  Suspending the sweep after a stall, unless a worker was located, gave 24, 24 and 29 s. Unrelated changes then moved the test's seed to 30.1 s, and 4 of 12 seeds
  had exceeded 30 s even before them: an attempt waited 8 s for a paused worker that the omitted one could have replaced. A repeated validation now waits 2 s.
  Twenty seeds take 15.5 to 24.0 s. All of this was measured only in the simulation.
- **Cost:** A small group with S of at least 2 refuses an upload of which the holder sent 2 to S inconsistent shares. A sweep could accept that before.
- **Test:** `tests/simulation/test_upload_verdicts.py::test_inconsistent_upload_is_refused_within_30_seconds_under_rotating_pauses` failed before the fix.
