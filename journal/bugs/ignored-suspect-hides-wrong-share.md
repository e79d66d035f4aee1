# A repair that ignored a healthy suspect could never locate a wrong share

State: fixed. Harm: hang or crash.

- **Found by:** Seed 100145 of the simulation, after a change of the coordinator's reads had changed its trace.
- **Symptom:** In a group of 6, one worker was down, one lacked an object, one had wrong shares, and a fourth was a suspect after a transient fault. Every repair failed its check, and the job never ran.
- **Cause:** A repair ignores suspects if D + 2 senders remain. Those detect a wrong share, but cannot locate it. So nobody was named, and no attempt passed that could have cleared the suspect.
- **Fix:** If too few senders remain to locate one, successive attempts ignore all suspects, none, and each one alone.
- **Cost:** With a wrong suspect among so few senders, a repair after another failed check may take one further attempt.
- **Test:** That seed, which failed without the fix, and `tests/scheduling/test_repair_senders.py`.
