# One start without the volume disabled the check of `data_directory`

State: fixed. Harm: leak.

- **Found by:** an independent, model-run test of the fix that keeps a host's settings through a copy of its bundle.
- **Symptom:** A copy undid an edited `data_directory`, and the volume was not mounted at the next start. The worker ran on the default directory from then on. Its retirement confirmed a deletion, while the volume kept the label shares.
- **Cause:** An absent or unreadable directory counted as empty, and the start then replaced the saved settings.
- **Fix:** A worker also refuses another `data_directory` while the previous one's volume is absent, or that directory cannot be listed.
- **Cost:** After the loss of a volume, a move to another path needs the deletion of `config.settings-v1`, which the error names.
- **Test:** `tests/reconfiguration/test_files.py::test_start_is_refused_if_the_previous_data_directory_cannot_show_its_shares` failed before the fix, and passes. The reproduction script passes.
