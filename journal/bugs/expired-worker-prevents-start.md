# One expired worker certificate kept a local cluster from starting

State: fixed. Harm: false refusal.

- **Found by:** an independent, model-run test of certificates.
- **Symptom:** `cluster up` failed after 132 s, and stopped all processes.
- **Cause:** It waited for every running worker except the revoked ones.
- **Fix:** It also omits workers with expired certificates, if every group has a quorum without them.
- **Cost:** None.
- **Test:** `tests/cluster/test_key_replacement.py::test_cluster_with_an_expired_worker_becomes_ready` failed before the fix, and passes. So does the finder's script.
