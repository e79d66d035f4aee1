# A complete upload is dropped after 10 minutes

State: fixed. Harm: lost data.

- **Found by:** an independent, model-run test of the known limits.
- **Symptom:** With one worker down, a closed job succeeded with 200 of 100,200 rows.
- **Cause:** The timer ran while too few responsive workers held a segment, so silence counted as loss.
- **Fix:** The timer runs only while the inventories show the segment as lost. The status names the upload and the awaited workers. `job seal
  --without HOLDER` or a replacement ends the wait.
- **Cost:** A closed job can wait until an operator acts.
- **Test:** `tests/coordinator/test_complete_uploads.py::test_silent_workers_do_not_make_an_upload_expire` and
  `test_status_names_a_blocked_upload_and_the_operator_ends_the_wait` each failed before the fix and passes with it. The reproduction script and its
  control pass.
  That was before changes needed copies on a quorum. The script seals while three workers are down, which now reports an unknown outcome,
  so it needs a copy that accepts this outcome and then requires the job to be closed. That copy passes, and a model that had not written it found it as strict.
