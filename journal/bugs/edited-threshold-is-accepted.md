# An edited `privacy_threshold` was accepted, and earlier results failed

State: fixed. Harm: wrong answer.

- **Found by:** a model-run trial of an operator's work.
- **Symptom:** After the edit of `cluster.toml`, the cluster reported ready, and downloads of earlier results failed with an internal error.
- **Cause:** No process stored the parameters that its shares depend on.
- **Fix:** [A stored configuration](../stored-configuration.md), compared at each start and in each handshake between workers and coordinators.
- **Cost:** Such a connection is accepted half a round trip later. The first start on data of an earlier release reads every record once more.
- **Test:** `tests/cluster/test_stored_configuration.py` and `tests/upgrade/test_edited_configuration.py`.
