# `reference --save-state` overwrote an input file

State: fixed. Harm: lost data.

- **Found by:** an independent, model-run test of the holders' commands.
- **Symptom:** The state replaced an export of the same path, with status 0.
- **Cause:** That output was not compared with the inputs.
- **Fix:** It must differ from the data, the job file and the initial centers.
- **Cost:** none.
- **Test:** `tests/cli/test_reference_holders.py::test_state_file_replaces_no_input`; seen to fail before the fix and to pass with it. The reproduction script passes.
