# Spares got positions while a quorum still listed them as revoked

State: fixed. Harm: lost data.

- **Found by:** an independent, model-run test of this release's recovery. It was never released.
- **Symptom:** Two spares got new keys, and replaced members that had just been paused. After a loss of the store, the old members recovered it alone, and acknowledged an upload that was later lost.
- **Cause:** The fence that removed the spares from [the list of revoked ones](revoked-spares-block-recovery.md) was in the store, but on no quorum.
- **Fix:** Such a spare is usable only from the next fence, which follows a confirmed one.
- **Cost:** One more fence per returning spare.
- **Test:** `tests/simulation/test_absent_workers.py::test_revoked_spare_gets_no_position_while_the_fence_of_its_return_is_unconfirmed` failed before the fix, and passes. So does the finder's script.
