# After a rollback across the cutoff, a job succeeded without acknowledged uploads

State: fixed. Harm: lost data.

- **Found by:** an independent, model-run test of request histories.
- **Symptom:** The job succeeded with 100 of 400 rows and a wrong center.
- **Cause:** The deadline loop sealed what it read from the rolled-back store. After a seal, the workers' manifests no longer
  counted as evidence.
- **Fix:** Each job transaction follows a comparison with the workers. A manifest that the seal lacks is a conflict, and workers
  refuse such a seal.
- **Cost:** See [record-confirmation.md](../record-confirmation.md).
- **Test:** `tests/simulation/test_recovery.py::test_rollback_across_the_cutoff_keeps_every_acknowledged_upload`. It and
  `test_workers_refuse_the_seal_of_a_coordinator_that_has_not_seen_their_latest_reports` failed before the fix, and pass. The
  reproduction script and its control pass.
