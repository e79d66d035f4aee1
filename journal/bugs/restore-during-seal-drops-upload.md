# A restore during an unconfirmed seal dropped a complete upload

State: fixed. Harm: false refusal.

- **Found by:** a model-run test or review of this release's fixes.
- **Symptom:** The repeated seal started the job without an upload that was complete, and not yet acknowledged, before the first
  request.
- **Cause:** In a job without a cutoff, the workers got the record of a complete upload only once the job was closed.
- **Fix:** They get it in every job.
- **Cost:** One small write per upload on each worker, as in jobs with a cutoff. Not timed.
- **Test:** `tests/simulation/test_recovery.py::test_complete_upload_survives_a_restore_during_an_unconfirmed_seal` failed before the
  fix, and passes. It was not repeated on real processes.
