# An old etcd member joined a new store, and stopped or split it

State: partly fixed. Harm: lost data.

- **Found by:** an independent, model-run test of the operator's tools.
- **Symptom:** Requests timed out, or audit entries vanished.
- **Cause:** etcd derives its ids from the addresses, so two bootstraps look like one cluster.
- **Fix:** Coordinators write a random id into the store. `cluster up` compares the id in a stopped member's files with that of
  the others' quorum, and lets a foreign member rejoin empty. **It cannot tell if the others have no quorum at that moment, or if
  the member's files predate the id.** A cluster token would cover that, but hosts bootstrap independently and have no way to
  agree on a new one. Refusing to start without a quorum would prevent every cold start.
- **Cost:** Up to 3 s per other member that runs without a quorum.
- **Test:** `tests/cluster/test_etcd_members.py::test_members_of_a_replaced_store_rejoin_without_its_data`. It fails without the
  comparison, and passes. `tests/known_issues/test_records.py` shows the rest. Both variants of the reproduction script and their
  controls pass.
