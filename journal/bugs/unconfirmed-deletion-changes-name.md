# A name resolved to an earlier job while the newest one's deletion was unconfirmed

State: fixed. Harm: wrong answer.

- **Found by:** a model's review, and reproduced on real processes.
- **Symptom:** after a deletion that no worker had stored, `nightly` meant the previous night's job. After a loss of the store it meant the deleted one again.
- **Cause:** a read waited for the copies of the job that it showed, but not for those of a tombstone that had removed another.
- **Fix:** a name, the job list and the answer that a job does not exist [wait for 2 S + 1 copies](../job-names.md#deletions) of the tombstones.
- **Cost:** until then, other jobs can be read only by their ids.
- **Test:** `tests/simulation/test_deletions.py::test_no_read_reflects_a_deletion_that_a_loss_of_the_store_would_undo` failed before the fix, and passes.
