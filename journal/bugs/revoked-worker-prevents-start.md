# `cluster up` fails after a worker was revoked

State: fixed. Harm: hang or crash.

- **Found by:** an independent, model-run test of operations.
- **Symptom:** It waited 136 s for the revoked worker, and stopped the cluster.
- **Cause:** It expected every running local worker to connect.
- **Fix:** It ignores the workers whose keys the cluster lists as revoked, whether or not they were replaced.
- **Cost:** None.
- **Test:** `tests/cluster/test_key_replacement.py::test_cluster_with_a_revoked_worker_becomes_ready` failed before the fix and passes with it. The
  reproduction script and its control pass.
