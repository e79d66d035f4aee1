# `job delete` was unavailable where `replace-worker` demanded it

State: fixed. Harm: hang or crash.

- **Found by:** an independent, model-run test of the operator's tools.
- **Symptom:** With 4 of 6 hosts gone and a restarted coordinator, the commands could never rebuild the group. With 5 gone, nothing named the jobs. Never released.
- **Cause:** The command first looked the job up to announce it, and that read needs more workers than a deletion.
- **Fix:** For a job id, the command continues if the lookup is unavailable. A replacement that lacks reports names the jobs to delete.
- **Cost:** Such a command waits 5 s for the lookup.
- **Test:** `tests/coordinator/test_replacement.py::test_commands_name_and_delete_the_jobs_of_a_lost_group_after_a_restart` failed before the fix, and passes. So do the reproduction script and its control.
