# A coordinator kept dialing etcd's old private address

State: fixed. Harm: hang or crash.

- **Found by:** an independent, model-run test of the reconfiguration.
- **Symptom:** After a change of `private_address`, every request failed, also after a restart.
- **Cause:** The store's routes came from the host's `cluster.toml`, once.
- **Fix:** The store is opened for each configuration, with its routes. `metadata backup` and `metadata restore` use the stored configuration too.
- **Cost:** Each configuration reconnects to etcd.
- **Test:** `tests/reconfiguration/test_hosts.py::test_coordinators_follow_the_running_retention_and_the_private_address_of_etcd`.
