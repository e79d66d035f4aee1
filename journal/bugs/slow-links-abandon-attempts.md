# Slow, healthy links abandoned attempts

State: fixed. Harm: hang or crash.

- **Found by:** an independent, model-run test of liveness.
- **Symptom:** At 10 Mbit/s, a batch was abandoned with "made no progress".
- **Cause:** Only complete frames were progress, and the frames of a hop complete together.
- **Fix:** Heartbeats list the attempts whose send backlog has shrunk. That is progress if more than S workers report it, so S slow workers
  cannot keep a stalled attempt alive. Counting the receiver's partial frames would miss an attempt that waits behind the frames of an older
  one.
  The first version counted all written bytes, so frames on healthy links delayed the stall of a partitioned group by several seconds.
  `test_pause_reason_keeps_naming_the_failing_links` showed that. Now some queue must have become shorter.
- **Cost:** One heartbeat field, in protocol version 5.
- **Test:** `tests/scheduling/test_attempt_state.py::test_hop_may_outlast_the_stall_timeout_while_more_than_s_workers_transmit`,
  `tests/simulation/test_regressions.py::test_attempt_is_transmitting_only_while_the_backlog_of_its_latest_hop_shrinks`. Both pass, and the
  first was seen to fail without the rule. The reproduction script passes.
