# Unanswered DNS queries for a few hosts blocked every new connection

State: fixed. Harm: hang or crash.

- **Found by:** an independent, model-run test of the operator's tools.
- **Symptom:** With host names in the inventory, 4 of 15 hosts were down, and queries for only their names timed out. After the coordinators' restart, no worker reconnected within 120 s.
- **Cause:** libuv runs two lookups at a time, and the workers' redials kept both busy. uvloop's `sock_connect` queues another lookup even for a numeric address, within the 10 s of the connection timeout.
- **Fix:** Services resolve each name on its own daemon thread, as the synchronous client did, and numeric addresses at once. That includes the etcd client and `AsyncClient`.
- **Cost:** One short-lived thread per lookup.
- **Test:** `tests/net/test_resolver.py` failed before the fix, and passes. So does the finder's script.
