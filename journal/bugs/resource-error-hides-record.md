# Workers that lacked descriptors or memory reported without a record

State: fixed. Harm: lost data.

- **Found by:** a model-run review of this release's fixes.
- **Symptom:** In a simulation, reads of manifests failed with `EMFILE` or `ENOMEM` while the workers started. The recovered job had none of its acknowledged uploads.
- **Cause:** Such an error marks no file as unreadable, and nothing read the record again.
- **Fix:** The worker repeats the read every second, and does not count as having reported meanwhile.
- **Cost:** None.
- **Test:** `tests/simulation/test_absent_volumes.py::test_worker_does_not_report_without_a_record_that_it_lacked_the_resources_to_read` failed before the fix, and passes. Not run on real processes.
