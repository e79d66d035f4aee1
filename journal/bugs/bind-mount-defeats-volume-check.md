# A bind mount defeated the check of a data volume

State: fixed. Harm: lost data.

- **Found by:** a model-run test of this release's fixes. An independent one confirmed it in 2 of 2 runs.
- **Symptom:** While the bind mount was absent, a worker stored the shares of an acknowledged upload below its mount point.
- **Cause:** `Path.is_mount` compares device numbers, which are equal within one file system.
- **Fix:** On Linux, `/proc/self/mountinfo` names the bind mounts. A directory that is bound onto itself is no volume: a systemd sandbox
  makes such mounts, and commands outside it would be refused.
- **Cost:** That file is read whenever a data directory is opened.
- **Test:** `tests/storage/test_mounts.py::test_bind_mount_within_one_file_system_is_required` failed before the fix, and passes. It needs root.
  So does the reproduction script. Not tried under systemd.
