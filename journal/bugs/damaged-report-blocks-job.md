# A damaged `reported/` record blocked its job, or was shown

State: fixed. Harm: wrong answer.

- **Found by:** a model-run test or review of this release's fixes.
- **Symptom:** With a flipped version byte, `job seal` failed. With more than S workers down, the status could show any other damaged
  field. This was a regression within this release.
- **Cause:** The workers have no copy of that record, and only some decoding errors were caught.
- **Fix:** It has a checksum. A damaged one counts as missing, and is written again.
- **Cost:** 33 bytes per job.
- **Test:** `tests/simulation/test_recovery.py::test_damaged_report_is_neither_shown_nor_blocks_the_seal` failed before the fix, and
  passes. A run on real processes and its control pass.
