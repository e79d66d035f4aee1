# The nightly timer skipped a night if its machine was off at 18:00

State: fixed. Harm: hang or crash.

- **Found by:** a model's review.
- **Symptom:** No job was created after a later boot. This is from systemd's documented behavior, and was not run.
- **Cause:** The timer lacked `Persistent=`.
- **Fix:** It has that setting. The unit starts only until 10:00 UTC: a job from a boot at 12:30 would be open until 19:30, get the job of 18:00 refused, and end before the banks upload.
- **Cost:** An operator who moves the timer must move the hours of `ExecCondition` too.
- **Test:** `tests/unattended/test_nightly_timer.py` failed before the fix, and passes. It runs the condition, and no systemd.
