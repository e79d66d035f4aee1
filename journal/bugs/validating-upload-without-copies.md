# An upload was shown as `validating`, and vanished with the store

State: fixed. Harm: lost data.

- **Found by:** an independent, model-run test of the core, in 2 of 33 histories.
- **Symptom:** An unacknowledged, complete upload left its job after a rollback. In a simulation with a cutoff, the job succeeded without its rows.
- **Cause:** Only the owner of the group's lease sent the upload's record, and it could be cut off from the workers. A status did not wait for those copies.
- **Fix:** The coordinator that accepts the last segment sends the record before it answers. A read waits for 2 S + 1 copies, and shows `storing` without them. If the store is lost before any worker has the record, nothing distinguishes the upload from one that its client never completed.
- **Cost:** A status can wait 2 s for workers that cannot write. A coordinator that has not seen the copies shows `storing` while another one shows `validating`.
- **Test:** `tests/simulation/test_unconfirmed_reads.py::test_upload_is_shown_as_validating_only_once_it_survives_a_loss_of_the_store` and `test_coordinator_that_accepts_a_complete_upload_copies_its_record` failed before the fix, and pass. The random histories were not repeated.
