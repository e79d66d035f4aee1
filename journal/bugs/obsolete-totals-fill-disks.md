# The totals of earlier passes filled the disks of an admitted job

State: fixed. Harm: hang or crash.

- **Found by:** an independent, model-run test of durability.
- **Symptom:** A job that `plan` put at 7.8 MiB per worker held 49.5 MiB of totals after 3 iterations, and stayed `paused`.
- **Cause:** Every batch of every pass stores totals. They were kept until the job's success, and counted once per iteration.
- **Fix:** A pass's totals are deleted once its update has a result, by the names in the stored results. The disk check and `plan` count one
  pass's totals for every batch, without the counts per holder. Keeping them until the next commit would need the disk of two passes.
- **Cost:** If an update's result is lost, which takes more than S faults, its pass runs again.
- **Test:** `tests/simulation/test_disk_faults.py::test_totals_of_earlier_passes_are_deleted_while_the_job_runs`. Seen to fail without the
  fix, and to pass with it. The reproduction script passes.
