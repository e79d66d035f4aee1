# A partition during a lockstep hop was reported without its links

State: fixed. Harm: hang or crash.

- **Found by:** an existing simulation test, after other fixes had changed its schedules.
- **Symptom:** For 13 s the status said only "group 0 made no progress".
- **Cause:** The arbiter knew of missing deals and of a slice's missing replies, but not of the answers that a lockstep hop lacked.
- **Fix:** A worker that has awaited a hop for 10 heartbeats reports who has answered. Only senders that are blocked too are named, because
  another may just lack its inputs.
- **Cost:** One report type, in protocol version 5.
- **Test:** `tests/simulation/test_stragglers.py::test_pause_reason_keeps_naming_the_failing_links`, unchanged. Seeds 1 and 2 failed without the
  fix, and all three pass with it and the correction in [slow-links-abandon-attempts.md](slow-links-abandon-attempts.md).
