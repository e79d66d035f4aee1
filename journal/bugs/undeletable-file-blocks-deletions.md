# One undeletable file blocked the deletions after it

State: fixed. Harm: hang or crash.

- **Found by:** a model-run review of the code.
- **Symptom:** With an injected `EPERM`, the later names of each request stayed on the disk.
- **Cause:** The first error ended the loop, and the coordinator repeats the same sorted list.
- **Fix:** A deletion tries every name, and the inventory then shows which files remain. A request has at most 10,000 names, so that many
  undeletable files, as on a read-only disk, still fill it.
- **Cost:** Predicted: one listing after each failed deletion.
- **Test:** `tests/storage/test_disk_faults.py::test_undeletable_file_blocks_no_other_deletion`. Seen to fail without the fix, and to pass
  with it.
