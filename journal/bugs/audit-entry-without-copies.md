# Audit entries without a record were listed or answered without their copies

State: partly fixed. Harm: lost data.

- **Found by:** a model-run review of the documents and of the soak's checker, which exempted `reconfigure`.
- **Symptom:** A listed `reconfigure` entry could vanish with the store. With disks that needed over 2 s, a download was answered before any worker had its entry.
- **Cause:** An entry without a record always counted as confirmed, and the wait for its copies ended after 2 s without an error.
- **Fix:** Such an entry is listed as `unconfirmed`, and stays pending, until 2 S + 1 workers of each group hold it. A download or a rejection waits for that many, or for all that can write, and is otherwise unavailable.
  A coordinator that reaches at most S workers of every group waits until another one has made the copies.
- **Open:** If too few disks are writable, a download is answered, and its unconfirmed entry is only in the store. Refusing it was rejected, because full disks would then withhold the results.
  The log of a release before 0.5.0 is also only in the store until the workers have copied it. Delaying the cluster's start would not shorten that period, and no other copy exists. If etcd
  cannot run on one member's files, the other members export the same entries.
- **Cost:** A download can wait 12 s for slow disks instead of 2 s. Entries stay pending while a group is down.
- **Test:** `test_entry_of_a_download_survives_although_every_disk_is_slow` and `test_entry_of_a_reconfiguration_is_unconfirmed_until_workers_hold_it` in `tests/simulation/test_recovery_evidence.py` failed before the fix.
  The soak no longer exempts an action. `tests/known_issues/test_recovery.py` has both open cases.
