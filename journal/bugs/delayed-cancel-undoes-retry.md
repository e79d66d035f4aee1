# A resumed coordinator executes an old `cancel` or `retry`

State: fixed. Harm: lost data.

- **Found by:** an independent, model-run test of the request histories.
- **Symptom:** A job that was retried became cancelled again, or the reverse, without a new request.
- **Cause:** `ChangeJob` applied to whatever state it found.
- **Fix:** Fence keys; see [request-order.md](../request-order.md). They also cover seals, extensions, deletions, creations, replacements and
  readmissions.
- **Cost:** One more round trip per change.
- **Test:** `tests/coordinator/test_delayed_requests.py::test_delayed_action_does_not_undo_a_later_one` failed before the fix and passes with it. The
  three reproduction scripts and their controls pass.
