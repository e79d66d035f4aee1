# A recovery counted a report and ignored its records

State: fixed. Harm: lost data.

- **Found by:** an independent, model-run test of the recovery, in four histories on real processes.
- **Symptom:** After a loss of the store and of S disks, a job succeeded without an acknowledged upload that two workers still held. The generation that named one of them as unverified came from a
  restore, or from a standby coordinator's fence, in groups of 4 and 6. A fence that a rollback had removed undid a confirmed deletion in the same way. The [search](../recovery-evidence.md) then also lost seals, withdrawals and whole jobs.
- **Cause:** An unverified worker counted towards the Q reports, and all its records were then discarded. Being listed proves nothing about them: the generation may be on one worker, and that one may lack the records.
- **Fix:** [Only a proof omits a record](../recovery-evidence.md), in a reconciliation and in the comparison with an active store.
- **Cost:** A change with an unknown outcome can take effect in a few more histories. A reconciliation reads up to one fence per worker, and is followed by a fence even while a worker is absent.
- **Test:** In `tests/simulation/test_recovery_evidence.py`, `test_upload_whose_only_reported_copy_is_on_an_unverified_worker_is_recovered`, `test_lost_fence_undoes_no_deletion_whose_only_reported_copy_is_on_its_unverified_worker` and
  `test_store_with_a_lost_activation_undoes_no_deletion_on_its_unverified_worker` failed before the fix. The four histories pass on real processes.
