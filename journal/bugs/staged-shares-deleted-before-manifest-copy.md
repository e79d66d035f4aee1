# A complete upload was dropped if the store was lost before its manifest had a copy

State: fixed. Harm: lost data.

- **Found by:** an independent, model-run test of the core.
- **Symptom:** The job ran without an upload that was complete before the cutoff. Its holder had seen an unknown outcome.
- **Cause:** Staged objects were deleted once the store had the manifest, and a recovery needs them to validate the upload again.
- **Fix:** They stay until Q workers of each group hold the manifest or the seal.
- **Cost:** Staged objects occupy the disks for longer while more than S workers are down.
- **Test:** `tests/simulation/test_recovery.py::test_validated_upload_survives_a_wipe_before_any_worker_has_its_manifest` failed before
  the fix, and passes. The reproduction script and its control pass.
