# An unconfirmed withdrawal on S workers undid a cutoff's seal and its commits

State: fixed. Harm: lost data.

- **Found by:** an independent, model-run test of the core.
- **Symptom:** With 7 workers and S = 2, a withdrawal timed out on two workers, and the store was rolled back while they were down. The cutoff then started the job.
  They returned while two others had lost their disks and two were down. Iteration 1 then downloaded with other centers, in 2 of 2 runs. If the store was lost too, a succeeded job failed.
- **Cause:** Only the response to a client's change fenced the absent workers. After a cutoff, a failure or a commit they stayed trusted, and outvoted the seal.
- **Fix:** Every write of a job, except a deletion, waits until Q workers of each group hold the fences of its coordinator's epoch. A fence after the write would not do:
  if the request times out, a later read can show its change.
- **Cost:** The first such write after a coordinator's start or an interruption of the store waits for two fences, and up to 0.5 s for silent workers. Not timed.
  If more than S workers go down before then, a change with an unknown outcome is not stored, and must be repeated.
- **Test:** The 4 cases of `tests/simulation/test_fences.py::test_unconfirmed_record_undoes_no_result_of_a_job_that_its_cutoff_has_sealed` failed before the fix, and pass.
  Both variants of the reproduction script pass on processes. Three earlier tests now let their coordinator write its fences before their fault.
