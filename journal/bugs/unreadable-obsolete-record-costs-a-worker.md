# One unreadable, obsolete record kept a worker out of the quorum

State: fixed. Harm: hang or crash.

- **Found by:** an independent, model-run test of this release's recovery, on real processes. It was never released.
- **Symptom:** With one other worker down, seals and downloads stopped.
- **Cause:** [The worker could not report](unreadable-records-count-as-reports.md), so it was never verified, and nothing replaced or deleted that file.
- **Fix:** A coordinator with Q other reports lets an untrusted worker delete the records that it cannot read. It then gets the current ones.
- **Cost:** With such files on more than S workers of a group at a coordinator's start, the operator must act. The error names the workers.
- **Test:** `tests/simulation/test_absent_volumes.py::test_worker_with_an_unreadable_obsolete_record_rejoins_the_quorum` failed before the fix, and passes.
