# After a reconciliation, a flipped bit in a manifest hid an upload from the status

State: fixed. Harm: wrong answer.

- **Found by:** a model-run test of this release's fixes.
- **Symptom:** A succeeded job of 400 rows listed one upload of 200. The labels stayed exact. 0.3.0 does the same.
- **Cause:** The merge set `original_sequence` in every manifest, after which no digest covered `sequence`, by which the status keyed
  its receipts.
- **Fix:** The merge sets it only when it renumbers, the seal's digest covers every `sequence`, and the status lists one receipt per
  manifest. In an open job, the `sequence` of a renumbered or repeated upload is still not compared; it only orders the uploads.
- **Cost:** None.
- **Test:** The four cases of `tests/simulation/test_recovery.py::test_damaged_sequence_of_a_recovered_manifest_is_restored` and the test after it failed before the fix, and pass. A run on
  real processes and its control pass.
