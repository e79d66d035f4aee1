# A killed download left a hidden file with ids

State: fixed. Harm: leak.

- **Found by:** an independent, model-run test of the clients.
- **Symptom:** A partial `labels.parquet` stayed in a hidden directory through later downloads.
- **Cause:** Its name was random, and no later run looked for it.
- **Fix:** Each writer deletes the staging directories whose lock is free. `score`, which also writes ids, uses them too. Leftovers of earlier releases have no recognizable name, and stay.
- **Cost:** none predicted.
- **Test:** `tests/client/test_output_directory.py::test_next_writer_deletes_the_files_of_a_killed_one`; seen to fail before the fix and to pass with it. The reproduction script and its control pass.
