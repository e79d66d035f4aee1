# `reference` missed values that changed between its iterations

State: fixed. Harm: wrong answer.

- **Found by:** an independent, model-run test of the clients, as a lead.
- **Symptom:** A file was replaced after iteration 1 by one with as many rows. The command succeeded with a result from both.
- **Cause:** Each iteration reads the files again, and only the row count was compared.
- **Fix:** Each pass hashes a holder's values, and must match the first one.
- **Cost:** One XXH3 hash of the values per pass. That time was not measured.
- **Test:** `tests/cli/test_local_inputs.py::test_values_that_change_between_iterations_are_refused` failed before the fix, and passes now.
