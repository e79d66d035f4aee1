# A hidden `.npy` or compressed part without its suffix was skipped

State: fixed. Harm: wrong answer.

- **Found by:** an independent, model-run test of the clients.
- **Symptom:** Beside a complete `.part-1.tmp`, 1,000 of 2,000 rows were saved, with status 0.
- **Cause:** Its name selected plain CSV, as which it had no valid header.
- **Fix:** Without a known suffix, its first bytes select the format.
- **Cost:** None seen.
- **Test:** `tests/client/test_incomplete_inputs.py::test_hidden_part_without_the_suffix_of_its_format_is_refused` failed before the fix, and passes. So does the reproduction script, on real processes.
