# A restore while workers could not read their records undid uploads and commits

State: fixed. Harm: lost data.

- **Found by:** an independent, model-run test of the operator's tools.
- **Symptom:** A succeeded job was open again, and another one succeeded with 77 of its 577 acknowledged rows. More than S disks were unreadable, and later returned intact.
- **Cause:** The report of such a worker counted like that of an empty disk. It also accepted a seal without a manifest that it could not read.
- **Fix:** A heartbeat says whether the worker may hold records that it has not reported, and the coordinator then counts it as absent. The worker compares a seal with the names of its unreadable manifests too.
  The flag for any unreadable object was not reused: one bad sector in a share would then cost a worker its vote.
- **Cost:** After a coordinator's start, a worker with an unreadable record counts towards S.
- **Test:** In `tests/simulation/test_absent_volumes.py`, `test_restored_store_is_not_used_while_workers_cannot_read_their_records` and `test_workers_refuse_a_seal_without_a_manifest_that_they_cannot_read` failed before the fix, and pass. The finder's script passes with unreadable files, unreadable directories and absent volumes.
