# Repeated requests gave a full disk's reserve to another program

State: fixed. Harm: hang or crash.

- **Found by:** an independent, model-run test of this release's fences. It was never released.
- **Symptom:** With a growing file on 2 of 4 full disks, 932 repeated uploads emptied the reserve. `withdraw` and `job delete` then timed out.
- **Cause:** Each repetition writes two generations from the reserve. The space that a write did not need, and that of a deleted generation, stayed free.
- **Fix:** The reserve takes it back at once, block by block. Another program can still win the space in between.
  Limiting the generations' part of the reserve would not help, because no change is confirmed without the latest one.
- **Cost:** None measured.
- **Test:** `tests/storage/test_reserve.py::test_replaced_records_leave_no_reserved_space_to_another_writer` failed before the fix, and passes.
