# Admission omits the memory of updates, transfers, repairs and backlogs

State: open. Harm: hang or crash.

- **Found by:** a model-run review of the code.
- **Symptom:** All figures are predicted. In a group of 15 with T = 4, the update of 256 centers of 128 features takes 373 MiB, and a budget of 512
  MiB leaves 128 for attempts. A repair of 32 MiB takes 76 to 147 MiB. The backlog of a resumed worker was not computed.
- **Cause:** Only batches, validations and preparations reserve memory, and an update is never divided.
- **Fix:** [Batch copies](batch-copy-exceeds-limits.md) are limited to the memory of one batch. Reservations were not attempted: a transfer needs one
  in two groups, which two coordinators may drive.
- **Cost:** None.
- **Test:** `tests/known_issues/test_memory.py::test_update_of_many_center_values_fits_512_mib` fails.
