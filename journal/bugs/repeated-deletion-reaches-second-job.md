# A repeated `job delete latest` deleted a second job

State: fixed. Harm: lost data.

- **Found by:** a model-run check of an open lead, on real processes.
- **Symptom:** with more than S workers down, `job delete latest` reported an unknown outcome. Repeating it deleted the previous night's job too.
- **Cause:** a name is resolved anew by each command, and the first deletion changes what it means.
- **Fix:** a deletion [takes only a reference that can never mean another job](../job-names.md#deletions): an id, or a name with a date that has ended.
- **Cost:** other names are refused, with the id to pass.
- **Test:** in `tests/simulation/test_deletions.py`, `test_reference_that_a_later_job_could_match_deletes_nothing` and `test_repeated_deletion_by_an_ended_date_deletes_one_job` failed before the fix, and pass.
