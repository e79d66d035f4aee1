# A coordinator without the lease discards an upload

State: fixed. Harm: lost data.

- **Found by:** an independent, model-run test of the known limits.
- **Symptom:** A standby coordinator with one broken link discarded an upload whose validation was advancing. One that reached no worker also expired
  an upload that was being stored.
- **Cause:** Every coordinator ran the expiry, from its own connections.
- **Fix:** Only the owner of the group's lease runs it, with the lease as a condition of the write. An upload that is being stored is idle only while
  its groups have a quorum.
- **Cost:** An abandoned upload stays longer after an outage or a change of the lease.
- **Test:** `tests/coordinator/test_complete_uploads.py::test_silent_workers_do_not_make_an_upload_expire` failed before the fix and passes with it.
  The reproduction script and its control pass.
