# The repairs that a commit waited for were not urgent

State: fixed. Harm: hang or crash.

- **Found by:** a model-run test or review of this release's fixes.
- **Symptom:** Their messages queued behind those of other jobs' batches. No stall was observed.
- **Cause:** Their objects counted as blocking only while the repair was chosen, and not when its attempt started.
- **Fix:** The attempt checks them again.
- **Cost:** None.
- **Test:** The check of the plan in
  `tests/simulation/test_disk_faults.py::test_labels_that_are_lost_before_their_commit_return_to_a_quorum_first` failed before the fix,
  and passes. It was not repeated on real processes.
