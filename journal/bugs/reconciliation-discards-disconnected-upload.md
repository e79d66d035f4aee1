# A reconciliation discarded the complete upload of a group that had just disconnected

State: fixed. Harm: lost data.

- **Found by:** a model-run review of this release's fixes.
- **Symptom:** In a simulation, all workers of one of two groups stopped during a reconciliation. The job succeeded without a `validating` upload whose shares they held.
- **Cause:** The merge discards an upload without shares. It read the record from the other group, and counted the shares only on connected workers.
- **Fix:** The reconciliation is repeated unless Q workers of each group are connected at that point.
- **Cost:** None.
- **Test:** `tests/simulation/test_absent_workers.py::test_complete_upload_survives_the_disconnection_of_its_group_during_a_reconciliation` failed before the fix, and passes. Not run on real processes.
