# Every attempt omitted the healthy end of a broken link

State: fixed. Harm: hang or crash.

- **Found by:** a fault test in the simulation, after an unrelated change had shifted its schedule.
- **Symptom:** One worker's packets were dropped, and another worker restarted. The job made no progress for 120 s.
- **Cause:** Only the link between these two was known to be broken, because the isolated worker's other connections stayed open. The tie between its ends
  always chose the same worker.
- **Fix:** Of two ends with equally many broken links, an attempt omits that without which fewer attempts have stalled.
- **Cost:** None. The first choice can still be the wrong one, which costs one more stall.
- **Test:** `tests/scheduling/test_broken_links.py` failed before the fix, and passes. So did seed 4 of `tests/unattended/test_audit_atomicity.py` with that
  schedule. It was not shown on processes, where such connections close after about 60 s.
