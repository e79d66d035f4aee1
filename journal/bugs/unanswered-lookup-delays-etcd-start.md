# An unanswered DNS query for one etcd host delays the start of the others

State: open. Harm: hang or crash.

- **Found by:** an independent, model-run test of the operator's tools.
- **Symptom:** A new store formed after 90 to 190 s instead of under 11 s, and a cold `cluster up` took 41 to 84 s.
- **Cause:** Each round of `fetch_peer_states` waits for every peer, and its timeout does not cover the lookup.
- **Fix:** None was tried. A peer with a slow lookup would then count as absent, and with slow lookups for all, no new store would start.
- **Cost:** That delay.
- **Test:** `tests/known_issues/test_lookups.py` is expected to fail.
