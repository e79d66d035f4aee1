# An unreadable sector of an etcd database ended the launcher

State: fixed. Harm: hang or crash.

- **Found by:** an independent, model-run test of this release's fixes. No release had the bug.
- **Symptom:** `cluster up` ended with SIGBUS. With `--restart`, its watchdog then killed the host's workers and coordinator.
- **Cause:** The launcher mapped the database of each stopped member into memory, to compare its keys with those of the others.
- **Fix:** It reads the file in chunks. After a read error it compares no key, so the member's files stay.
- **Cost:** About 48 MiB of buffers.
- **Test:** `tests/cluster/test_etcd_comparison.py::test_database_with_an_unreadable_sector_has_no_records` failed before the fix, and passes. So does the reproduction script.
- **Since 0.5.0:** [Another design](../etcd-api-only.md) replaces the fix above. The launcher reads no file of etcd. The test was deleted with that code.
