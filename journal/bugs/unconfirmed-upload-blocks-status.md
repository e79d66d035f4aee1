# An unconfirmed upload or withdrawal made a paused job's status time out

State: partly fixed. Harm: hang or crash.

- **Found by:** the fault test `exceed_fault_threshold`, in one CI run.
- **Symptom:** S + 1 workers were paused as a closed job acknowledged its last upload. For 300 s, every status request timed out instead of reporting `paused`. This was a regression within this release.
- **Cause:** Only the job list could show a state with earlier uploads, and only on a coordinator that had shown it before. A job that nobody had read since a recovery had no earlier state at all.
- **Fix:** The status, the search by name and the refusal of a download use that state too, if the job had closed. Doing so for an open job failed `pause_too_many_workers` and seed 10006: with its seal due, it was `paused` with uploads whose withdrawal was pending. A holder's own list of uploads still waits, because the client bases changes on it. Every coordinator records the confirmed states of the jobs that have not succeeded in the background, with their uploads in memory.
  A coordinator that never saw that state, as after its restart, still cannot show it. Storing the list with every acknowledgement would write quadratically many bytes.
- **Cost:** Each coordinator reads the store once per confirmed change of an unfinished job, and one of them writes it. That was not timed by itself.
- **Test:** Four tests of `tests/simulation/test_unconfirmed_reads.py`, from `test_closed_job_is_paused_while_an_acknowledgement_lacks_its_copies`, failed before the fix, and pass. On real processes, the same fault showed the bug in 2 of 3 tries before the fix, and in 0 of 25 after its first version. `tests/known_issues/test_status.py` is expected to fail.
