# Large validations were abandoned while they stored their outputs

State: fixed. Harm: hang or crash.

- **Found by:** the [full-size run](../full-size-slices.md).
- **Symptom:** 14 validations were abandoned about 30 s after their last slice.
- **Cause:** Suspected: storing over 100 objects counted as no progress.
- **Fix:** Since 025ad2f, in release 0.3.0, each stored output counts. That is confirmed in the simulation only: the full-size run was not repeated.
- **Cost:** None.
- **Test:** `tests/simulation/test_slow_disks.py::test_validation_may_use_the_disk_for_longer_than_the_stall_timeout` passes, and fails without the
  line of that commit.
