# A job stayed paused after a part of a divided update was lost

State: fixed. Harm: hang or crash.

- **Found by:** an independent, model-run test of the core.
- **Symptom:** After restarts that divided an update, and the loss of one disk, the job waited for ever with all workers up, in 4 of 4 runs. It was a regression of [the division](rolling-restarts-stop-job.md).
- **Cause:** The part's result was deleted, but the update's key stayed the same. So the running task kept inputs that nothing repaired. The divided tasks of a start had the same flaw.
- **Fix:** The scheduler restarts any running task whose inputs have changed, whatever its kind.
- **Cost:** An attempt that could still have finished with the earlier inputs is repeated.
- **Test:** `test_update_starts_again_after_the_loss_of_its_first_part` in `tests/simulation/test_rolling_restarts.py` fails without the fix. The case passes on processes.
