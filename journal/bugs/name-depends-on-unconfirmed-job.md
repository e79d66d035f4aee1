# Two open jobs could share a name after a loss of the store

State: fixed. Harm: wrong answer.

- **Found by:** an independent, model-run test of the core.
- **Symptom:** A cancellation had an unknown outcome, and another coordinator confirmed a new job with that name. After a loss of the store, both were open. A creation was also refused because of a job that then vanished.
- **Cause:** The check of the name read the store, and only the new job's records were confirmed.
- **Fix:** The other jobs of that name and all deletions must have their copies, at the start of a creation and again after its check of the name. A first version without that second point missed changes during the planning, as another independent test found.
- **Cost:** Such a creation waits for those copies.
- **Test:** `tests/simulation/test_unconfirmed_reads.py::test_creation_depends_on_no_unconfirmed_change_of_another_job_with_its_name` failed before the fix, and passes, like the test after it. So does the reproduction on real processes.
