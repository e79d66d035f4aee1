# Outputs inside an input directory were uploaded as rows

State: fixed. Harm: wrong answer.

- **Found by:** an independent, model-run test of the clients.
- **Symptom:** After `fit-centers accounts --output accounts/centers.npy`, the upload had 1,008 rows for 1,000 records.
- **Cause:** `fit-centers` compared paths only for equality, and `participate`, `download --verify` and `report` not at all.
- **Fix:** They share the check of `score`.
- **Cost:** none predicted.
- **Test:** `tests/client/test_operations.py::test_output_inside_an_input_directory_is_refused`; seen to fail before the fix and to pass with it. The reproduction script and its control pass.
