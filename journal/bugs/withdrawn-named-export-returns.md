# After a lost key, a withdrawn export was refused once, and then saved

State: fixed. Harm: wrong answer.

- **Found by:** an independent, model-run test of this release's fixes.
- **Symptom:** A holder with two upload names withdrew one and lost its key. Two nights later, `participate` saved the withdrawn rows with status 0. Never released.
- **Cause:** Withdrawals under another key counted only since the newest job with any upload of the holder.
- **Fix:** They count since the previous job with an upload of these rows' name.
- **Cost:** None seen.
- **Test:** `tests/unattended/test_participate.py::test_rows_withdrawn_under_a_lost_key_stay_refused_after_a_night_with_another_name` failed before the fix, and passes. So does the reproduction script.
