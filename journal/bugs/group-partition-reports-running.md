# A partition between two groups was reported as a running job

State: fixed. Harm: hang or crash.

- **Found by:** an independent, model-run test of the core.
- **Symptom:** The job made no progress, and 99% of the polls said `running` without a reason.
- **Cause:** Each retry's first agreement cleared the stall, and a transfer agrees within its sending group.
- **Fix:** The stall of a transfer stays until it succeeds, and names the receivers that have not finished.
- **Cost:** The status says `paused` for the duration of the transfer that succeeds.
- **Test:** `tests/simulation/test_disk_faults.py::test_job_stays_paused_while_its_groups_are_cut_off_from_each_other`. Seen to fail without
  the fix, and to pass with it. The reproduction script passes.
