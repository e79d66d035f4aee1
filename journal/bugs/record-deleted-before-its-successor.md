# A confirmed record was deleted before its successor had a copy

State: fixed. Harm: lost data.

- **Found by:** the developers, while writing [the proof](../recovery-evidence.md), and then shown in the simulation.
- **Symptom:** A returning worker lost its manifests and its job record, because the store had an unconfirmed seal or cancellation. After a loss of the store and of one disk, an upload and a withdrawal were gone.
  An unconfirmed deletion likewise removed an upload's manifests and left the job's record on an absent worker, so the job returned without the upload.
- **Cause:** The verification of a worker deleted every record that the store did not expect, including superseded ones. A tombstone in the store released the job's records at once.
- **Fix:** A verification deletes no superseded record. A superseded job record may itself be unconfirmed, so the worker first stores the present one, or the seal, without its check for contradictions. A deletion
  releases the records once its tombstone is on 2 S + 1 workers of each group. It still releases the shares at once, which frees full disks.
- **Cost:** If the store is lost before a tombstone has any copy, the job now always returns, and its status names the lost shares. Before, it could also vanish. A verification takes 0.5 s for each job that changed while the worker was down.
- **Test:** `test_verification_keeps_a_confirmed_record_whose_successor_has_no_copy` and `test_deletion_without_copies_releases_no_record` in `tests/simulation/test_recovery_evidence.py` failed before the fix.
