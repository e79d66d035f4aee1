# A start before the volume is mounted replaces the etcd member

State: open. Harm: hang or crash.

- **Found by:** an independent, model-run test of the operator's tools.
- **Symptom:** After the mount, etcd exited at every start while `cluster up` gave status 0, in 3 of 3 runs.
- **Cause:** The empty mount point counts as a lost disk, so a new member replaces the one on the volume.
- **Fix:** None was tried.
- **Cost:** None.
- **Test:** None in the repository.
