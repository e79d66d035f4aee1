# The closing's wait for one upload dropped another, complete one

State: fixed. Harm: lost data.

- **Found by:** an independent, model-run test of the cutoff's fixes.
- **Symptom:** One of four workers was down, and an abandoned upload was on two others. Another holder's upload was complete before the cutoff, and its commit came 1 s after it. Its client timed out, and the job succeeded without it.
- **Cause:** The [wait for a silent worker](closing-ignores-delayed-inventories.md) lasts 60 s from the cutoff or the coordinator's start. Every commit got `UnavailableError` meanwhile, so the wait counted against the client's timeout.
- **Fix:** During that wait a commit gets `BusyError`, which restarts the client's timeout. The closing still decides on all uploads at once, so a late one stays refused.
- **Cost:** The receipt or the refusal comes only after the wait. A status can still time out during it.
- **Test:** All four cases of `tests/simulation/test_cutoff.py::test_commit_does_not_time_out_while_the_closing_waits_for_another_upload` failed before the fix, and pass.
