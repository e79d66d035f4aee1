# Before Linux 6.15, a dead connection stays open for 15 minutes

State: fixed. Harm: hang or crash.

- **Found by:** an independent, model-run test of the environment's assumptions.
- **Symptom:** After a firewall had lost its state, the workers returned after 945 s instead of about 60.
- **Cause:** Keepalive does not run while data is unacknowledged. Only `TCP_RTO_MAX_MS` bounded the retransmissions, and older kernels lack it.
- **Fix:** Each event loop reads its connections' `TCP_INFO` every 5 s. It closes one that has had no acknowledgement for 60 s despite retransmissions or probes.
  `TCP_USER_TIMEOUT` was rejected, because it also closes the connections to a paused peer with a full buffer.
- **Cost:** One system call per connection every 5 s.
- **Test:** `tests/net/test_delivery_state.py` drops one connection's packets without that option, beside a paused and an idle one. It failed before the fix. The finder's script passes.
