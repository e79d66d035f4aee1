# `reference` and `simulate` overwrote the job's initial centers

State: fixed. Harm: lost data.

- **Found by:** an independent, model-run test of the clients, as a lead.
- **Symptom:** With `initial_centers = "centers.npy"` and `--output-directory .`, the result replaced that file, so a second run differed. A file of rows with the name of an output was overwritten too.
- **Cause:** Only the label files were compared with the inputs.
- **Fix:** Both commands refuse an output file that is an input. So do `participate` and `download --verify`. A result directory as `initial_centers` may still be the output directory. `download` reads no job file, so it still replaces any other `centers.npy`.
- **Cost:** Such a command needs another output directory.
- **Test:** `tests/cli/test_local_inputs.py::test_initial_centers_are_not_overwritten` failed before the fix, and passes now. So does `test_rows_are_not_overwritten`.
