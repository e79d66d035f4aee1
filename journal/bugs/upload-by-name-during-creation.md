# An upload by name was refused while its job's creation was unconfirmed

State: fixed. Harm: false refusal.

- **Found by:** a model-run test or review of this release's fixes.
- **Symptom:** The name was unknown, or meant the previous job. This was a regression within this release.
- **Cause:** An upload resolved the name as a status does, which omits such a job.
- **Fix:** It resolves the name as a change does, and waits.
- **Cost:** None.
- **Test:** `tests/simulation/test_worker_outages.py::test_upload_by_name_waits_for_an_unconfirmed_creation` failed before the fix, and
  passes. A run on real processes and its control pass.
