# `metadata restore` accepted a worker's configuration

State: fixed. Harm: wrong answer.

- **Found by:** an independent, model-run test of the operator's tools.
- **Symptom:** With `workers/0/config.toml`, the command reported a restore, and wrote a `metadata.sqlite` that no coordinator uses.
- **Cause:** A worker's file has only keys that a coordinator's has too.
- **Fix:** `metadata backup` and `restore` require the file's certificate to be that coordinator's.
- **Cost:** Both commands need the certificate file, also with SQLite.
- **Test:** `tests/cli/test_operations.py::test_metadata_commands_refuse_the_configuration_of_a_worker` failed before the fix, and passes.
