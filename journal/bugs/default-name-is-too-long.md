# The default name of four Spark parts was too long

State: fixed. Harm: false refusal.

- **Found by:** an independent, model-run test of the inputs.
- **Symptom:** `upload` exited with status 2 after `--dry-run` had passed.
- **Cause:** The joined file names exceeded 255 characters, and the dry run checked no name.
- **Fix:** Such a default is shortened and ends in a hash of the whole. Shorter names are unchanged, so stored uploads resume. `--dry-run` and the start of `participate` check the name.
- **Cost:** none predicted.
- **Test:** `tests/client/test_operations.py::test_long_default_names_are_shortened_and_stay_distinct`; seen to fail before the fix and to pass with it. The reproduction script and its control pass.
