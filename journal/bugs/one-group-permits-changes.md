# With several groups of 3 S + 1, the reports of one permitted changes of jobs

State: fixed. Harm: wrong answer.

- **Found by:** a model-run test or review of this release's fixes.
- **Symptom:** A restarted coordinator stored a cancellation although a group had not reported. It did not confirm it.
- **Cause:** Q reports of one group counted as 2 S + 1 of each, which is meant for reads and equals Q in such groups.
- **Fix:** A change counts only the reports that each group has sent.
- **Cost:** Such a change now waits for the workers, as in larger groups.
- **Test:** `tests/simulation/test_worker_outages.py::test_reports_of_one_group_permit_no_change_of_a_job` failed before the fix, and
  passes. A run on real processes and its control pass.
