# One flipped bit in the store reordered a holder's labels

State: fixed. Harm: wrong answer.

- **Found by:** an independent, model-run test of the changes to the records.
- **Symptom:** 182 of 400 labels were wrong. A flip in `reported/<job>` gave an internal error.
- **Cause:** A manifest's digest omitted `sequence`, because a reconciliation may increase it.
- **Fix:** The digest covers the original sequence. A damaged `reported/<job>` counts as absent.
- **Cost:** None.
- **Test:** `tests/simulation/test_recovery.py::test_damaged_field_of_an_open_job_keeps_its_uploads_in_order`. It failed before
  the fix, and passes. The reproduction script passes; its control was not run.
