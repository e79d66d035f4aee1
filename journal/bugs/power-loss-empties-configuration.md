# A power loss empties certificates and configuration files

State: fixed. Harm: lost data.

- **Found by:** an independent, model-run test of the environment's assumptions.
- **Symptom:** After a power loss within about 30 s of `cluster init`, 25 of 25 `.toml` and `.crt` files were empty, and no host started.
- **Cause:** Five writers existed, and three never called `fsync`. None synced the entries of the directories that it created.
- **Fix:** `storage/files.py` has the one writer, `write_file`, which syncs the content and the entry, and `create_directory`, `rename_path` and `append_file`.
  The same mistake was in the markers of a retired process and of etcd's first start, in the rename that empties an etcd member, and in a client's saved revocations.
- **Cost:** `cluster init` of 300 workers took 2.0 and 2.3 s instead of 1.7 and 1.3 s, on a busy machine.
- **Test:** `tests/storage/test_durable_files.py` compares every path that the commands leave with what an `fsync` covered. It failed before the fix. The finder's script, which cuts off an ext4 file system, passes.
