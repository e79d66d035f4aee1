# Unconfirmed replacements of most members took effect after later receipts

State: fixed. Harm: lost data.

- **Found by:** a model-run review of this release's fixes.
- **Symptom:** Four timed-out replacements in a group of 6 returned with their spares, and an acknowledged upload was lost. If only the
  store returned, no request was answered.
- **Cause:** Too few old members remained to prove that the placement was unconfirmed.
- **Fix:** A replacement is confirmed by a fence that follows its placement. A stale worker's placement counts only up to a fence, and an
  outdated store's only if a worker holds it.
- **Cost:** One permanent record and round trip per replacement. Not timed.
- **Test:** `tests/simulation/test_fences.py::test_unconfirmed_replacements_of_most_members_undo_no_later_receipt` failed before the fix,
  and passes. So did a script on processes, with the returning spares.
