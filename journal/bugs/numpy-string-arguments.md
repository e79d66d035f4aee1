# A numpy string or boolean as an argument raises `TypeError`

State: fixed. Harm: hang or crash.

- **Found by:** an independent, model-run test of the holder's client.
- **Symptom:** `upload(..., name=np.unique(regions)[0])` raised a bare `TypeError`. So did such a job id.
- **Cause:** msgspec encodes no numpy scalar.
- **Fix:** Each operation of the client converts `np.str_` and `np.bool_` arguments.
- **Cost:** None.
- **Test:** `tests/unattended/test_participate.py::test_numpy_strings_and_booleans_are_valid_arguments` failed before the fix and passes with it. The
  reproduction script and its control pass.
