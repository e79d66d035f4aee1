# A stopped etcd member showed in neither `/health` nor the metrics

State: fixed. Harm: hang or crash.

- **Found by:** a model-run test of this release's fixes.
- **Symptom:** No alert fired until the store lost its quorum.
- **Cause:** Only coordinators and workers have monitoring addresses.
- **Fix:** A monitored coordinator reads from each member and exports `etcd_member_up`. `EtcdMemberDown` fires after 5 minutes.
- **Cost:** One read per member and coordinator every 5 s.
- **Test:** The case `EtcdMemberDown` in `tests/unattended/test_alerts.py`, and
  `tests/cluster/test_coordinator_process.py::test_coordinator_exports_the_state_of_each_etcd_member`, on processes.
