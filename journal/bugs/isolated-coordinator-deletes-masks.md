# A coordinator without the metadata store deleted the masks of newer jobs

State: fixed. Harm: hang or crash.

- **Found by:** an independent, model-run test of liveness.
- **Symptom:** Masks were deleted every 2 s and prepared again for as long as the partition lasted.
- **Cause:** Drivers outlast an outage of the store. On a stale view, the masks of an unknown job looked useless.
- **Fix:** Before it deletes or prepares masks, the pool refreshes the view and confirms its lease. Cancelling the drivers instead would
  discard finished work at every outage.
- **Cost:** One read of the store before each deletion, and up to four per second while an open job expects masks. No preparation starts
  during an outage.
- **Test:** `tests/simulation/test_disk_faults.py::test_coordinator_without_the_metadata_deletes_no_masks_of_a_newer_job`. Seen to fail
  without the fix, and to pass with it. The reproduction script passes.
