# A read-only etcd volume kept the host's other processes from starting

State: fixed. Harm: hang or crash.

- **Found by:** an independent, model-run test of etcd recovery.
- **Symptom:** `cluster up` failed with `EROFS`, and started neither the host's worker nor its coordinator, in 2 of 2 attempts.
- **Cause:** Before any start, the launcher removes each member's `bootstrap-pending` file. That fails on a read-only volume, even if the file is absent.
- **Fix:** As with an absent volume, the other processes start, and `cluster up` then reports the member with status 1.
- **Cost:** None.
- **Test:** `tests/cluster/test_etcd_recovery.py::test_read_only_volume_stops_only_its_member` failed before the fix, and passes. So does the reproduction script.
