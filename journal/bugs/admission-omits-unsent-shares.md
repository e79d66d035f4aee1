# The disk check omitted the staged shares that other holders had yet to send

State: fixed. Harm: hang or crash.

- **Found by:** an independent, model-run test of the disk check.
- **Symptom:** Two uploads were admitted before the shares of an earlier, larger one had arrived. Its validation met full disks, and the job stayed paused.
- **Cause:** An unfinished upload reserved the space of its validated shares, but it needs that of its staged ones at the same time.
- **Fix:** The check adds the staged shares of other holders that no member of the group has stored yet. The limit for one holder already covers its own.
- **Cost:** An admission scans the names of the staged objects. Not timed.
- **Test:** `tests/coordinator/test_upload_limits.py::test_disk_check_counts_the_staged_shares_that_have_not_arrived` failed before the fix, and passes.
