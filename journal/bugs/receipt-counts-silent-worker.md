# A receipt counted the shares of a silent worker

State: fixed. Harm: lost data.

- **Found by:** an independent, model-run test of [the rule for receipts](receipt-without-redundancy.md).
- **Symptom:** In a group of 4, a repeated upload got its receipt with 2 real copies. One later loss lost it.
- **Cause:** A worker that had been silent for 15 s, and had lost its disk, still had a connection and an inventory.
- **Fix:** Only responsive workers that are not excluded count.
- **Cost:** In small groups, a receipt can wait for a repair while a worker is paused.
- **Test:** `tests/simulation/test_lost_uploads.py::test_receipt_counts_no_share_of_a_silent_worker` failed before the fix, and passes.
