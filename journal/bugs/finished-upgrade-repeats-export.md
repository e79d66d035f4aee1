# The first etcd host repeated its export after a finished upgrade

State: fixed. Harm: false refusal.

- **Found by:** an independent, model-run test of the operator's tools.
- **Symptom:** After the deletion of the `before-upgrade*` files, a restart with 48 MiB free left the member stopped with "No space left on device".
- **Cause:** The marker of the upgrade was completed only if the member served during a `cluster up`. That of the first host returns while it waits for the others.
- **Fix:** The marker also records a finished export, which is then never repeated. The deletion of the export ends that host's upgrade.
- **Cost:** None. A host that release 0.5.0 left in that state exports once more.
- **Test:** `tests/cluster/test_etcd_recovery.py::test_first_host_of_an_upgrade_repeats_neither_its_export_nor_its_archive_after_their_deletion` failed before the fix, and passes.
