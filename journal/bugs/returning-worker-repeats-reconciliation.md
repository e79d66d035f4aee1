# One returning worker's records started endless reconciliations

State: fixed. Harm: hang or crash.

- **Found by:** an independent, model-run test of this release's recovery, on real processes.
- **Symptom:** The cluster activated 24 generations in 30 s, and a seal of another job timed out. A creation and its cancellation had timed out on one worker, which then missed a restore. A revocation or a readmission had the same effect.
- **Cause:** That worker was verified although the store lacked those records. They started a reconciliation, which distrusted the worker again and so did not merge them.
- **Fix:** Each kind of record now has an end. A revocation is merged from any worker. A readmission is deleted, as is a job without uploads that no trusted worker knows. With uploads, which needs more than S lost disks, the records are kept, and the worker stays untrusted until that job is recovered or deleted.
- **Cost:** In that last case the worker counts towards S. The coordinator's log names it and the job.
- **Test:** All four cases of `tests/simulation/test_absent_workers.py::test_records_of_only_one_returning_worker_cause_no_endless_reconciliation` failed before the fix, and pass.
