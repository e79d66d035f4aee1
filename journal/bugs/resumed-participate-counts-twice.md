# A resumed `participate` counts the old export beside its correction

State: fixed. Harm: wrong answer.

- **Found by:** a model-run test of this release's fixes.
- **Symptom:** 39,990 rows instead of 19,990, with status 0. Never released.
- **Cause:** The coordinator checked for other uploads only when an upload began.
- **Fix:** It also checks when one that is being stored resumes.
- **Cost:** None.
- **Test:** `tests/unattended/test_participate.py::test_resumed_export_never_counts_beside_its_correction` failed before the fix and passes with it.
  The reproduction script and its control pass.
