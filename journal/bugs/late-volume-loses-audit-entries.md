# A volume that is mounted late hides audit entries

State: open. Harm: lost data.

- **Found by:** an independent, model-run test of the operator's tools.
- **Symptom:** The entries of a confirmed upload, seal and download were missing, in 2 of 2 runs.
- **Cause:** A coordinator with SQLite starts without its volume, and writes a store below the mount point.
- **Fix:** None was tried.
- **Cost:** None.
- **Test:** None in the repository.
