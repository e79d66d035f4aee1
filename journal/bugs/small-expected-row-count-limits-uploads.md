# A small previous job of the same name made the next one refuse ordinary uploads

State: fixed. Harm: false refusal.

- **Found by:** an independent, model-run test of exactness.
- **Symptom:** After a trial of 1,600 rows under the nightly name, an upload was limited to 442,368 rows, and 60,000 rows ran in 38 batches.
- **Cause:** With leader masks, a batch was at most as large as the expected rows, and a segment a sixteenth of a batch.
- **Fix:** A small `expected_row_count` no longer shrinks a batch below the size at which larger jobs stop dividing theirs.
- **Cost:** None measured. The segments of such a job are still smaller than those of a large one: by less than half in the test, and by a predicted two thirds with a large memory budget.
- **Test:** `tests/masks/test_leader_choice.py::test_small_expected_row_count_shrinks_neither_segments_nor_batches_much` failed before the fix.
