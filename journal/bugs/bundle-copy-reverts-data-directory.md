# A copy of a bundle reverted `data_directory`, and a change of the groups made the loss permanent

State: fixed. Harm: lost data.

- **Found by:** an independent, model-run test of the operators' procedures.
- **Symptom:** The workers started on empty directories, the transfer recorded every result as lost, and the command exited with 0.
- **Cause:** The administrator's `config.toml` lacks the host's edit, and no worker noticed the difference.
- **Fix:** A worker saves its data directory in a file that no bundle has, and refuses another while that one has shares. The command warns of each job whose transfer omits a lost object. It does not wait for such a job, because the only way on would be to delete its other results.
- **Cost:** After copying a data directory, the operator must delete the old one or that file. More than S disks that are exchanged for empty ones during a change still lose results.
- **Test:** `tests/reconfiguration/test_files.py::test_start_is_refused_if_a_copy_of_the_bundle_has_undone_an_edit`.
