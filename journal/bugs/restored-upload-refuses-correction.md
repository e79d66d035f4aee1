# A snapshot's rejected upload refused its correction

State: fixed. Harm: a refusal.

- **Found by:** a lead of an independent, model-run test of the recovery, which named an upload in the state `storing`. By reading, that state refuses nothing.
- **Symptom:** The snapshot had a `validating` upload that was rejected afterwards. After a restore, other rows under its name were refused until a withdrawal.
- **Cause:** A reconciliation kept every complete upload of the store, even if no worker had its record or a share.
- **Fix:** It discards such an upload. A rollback that starts no reconciliation still needs the withdrawal, which the message names.
- **Cost:** A reconciliation also merges each job with a complete upload whose record no worker reports.
- **Test:** `tests/simulation/test_recovery_evidence.py::test_snapshot_with_a_rejected_upload_refuses_no_correction` failed before the fix.
