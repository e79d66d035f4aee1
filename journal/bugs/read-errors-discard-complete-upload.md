# Read errors and a replacement in another group discarded a complete upload

State: fixed. Harm: lost data.

- **Found by:** an independent, model-run test of the fixes to replacements and uploads.
- **Symptom:** The files of 4 of 6 workers were unreadable for 30 s, and a worker of the other group was replaced. The job was sealed with 500 of 1,000,500 rows, in 2 of 2 runs.
- **Cause:** [The first fix](replacement-with-absent-volumes.md) let read errors still prove a loss, except for a replacement, so that one bad sector would not turn a failure into a pause. A replacement in any group then ended the wait for a disk's return.
- **Fix:** Read errors prove no loss anywhere. A deleted file is no read error: at first it counted as one until the next scan, which failed a test of closed jobs. Only a replacement in the group that lacks the shares ends the wait.
- **Cost:** A job whose shares stay unreadable is paused instead of failed.
- **Test:** `test_complete_upload_outlasts_disks_that_cannot_be_read[unreadable]` and `test_replacement_in_another_group_ends_no_wait_for_a_disk` in `tests/simulation/test_absent_volumes.py` fail without the fix. The case passes on processes.
