# One read error deleted an intact share

State: fixed. Harm: lost data.

- **Found by:** a model-run review of the code.
- **Symptom:** A single injected `EIO` unlinked the file.
- **Cause:** A failed read was treated like a wrong checksum.
- **Fix:** Only a file that was read and is damaged is removed. An unreadable one leaves the inventory until a read succeeds. A file with
  another worker's header is kept too.
- **Cost:** None predicted.
- **Test:** `tests/storage/test_disk_faults.py::test_unreadable_object_leaves_the_inventory_until_it_is_readable`. Seen to fail without the
  fix, and to pass with it.
