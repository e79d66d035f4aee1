# `participate --name` got no result from a job that had its rows under another name

State: fixed. Harm: false refusal.

- **Found by:** an independent, model-run test of the clients.
- **Symptom:** A script derived the name from the date, and was repeated after midnight. The status was 1 for a closed job, and 2 for an open one.
- **Cause:** The name of an equal upload was adopted only without `--name`.
- **Fix:** It is also adopted with `--name`, unless `--allow-duplicate` asks for a second copy, or that name has other rows.
  An upload of release 0.1.0, which the client compares itself, is refused as a duplicate only after that choice. `tests/upgrade/test_upgrade.py` showed that it was refused before.
- **Cost:** none.
- **Test:** `tests/unattended/test_upload_identity.py::test_repetition_under_another_name_gets_the_result`; seen to fail before the fix and to pass with it. The reproduction script passes.
