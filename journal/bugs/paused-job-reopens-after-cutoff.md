# A job past its cutoff returned from `paused` to `open`

State: fixed. Harm: wrong answer.

- **Found by:** an independent, model-run test of the core, in 2 of 22 histories.
- **Symptom:** The status changed when further workers became silent. The job accepted no upload meanwhile.
- **Cause:** The status used the same bound of the time as the seal, which needs a majority of responsive clocks. An unconfirmed cancellation ended the pause too.
- **Fix:** The status extrapolates the clocks of silent workers, which the seal still does not. It ignores an unconfirmed cancellation.
- **Cost:** None.
- **Test:** `tests/simulation/test_unconfirmed_reads.py::test_job_past_its_cutoff_stays_paused_when_most_clocks_become_silent` and `test_unconfirmed_cancellation_does_not_reopen_a_paused_job` failed before the fix, and pass. The random histories were not repeated.
