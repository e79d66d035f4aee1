# One unconfirmed job made the list of all jobs unavailable

State: fixed. Harm: false refusal.

- **Found by:** an independent, model-run test of the changes to the records.
- **Symptom:** After a `job create` had timed out, so did `job list` and the status by name. This was a regression within this
  release.
- **Cause:** The job had no state that a read may show, and that failed the whole page.
- **Fix:** A creation marks its job as not yet shown, and the list and the status by name omit it. Downloads and changes by name
  still wait, so that they reach no earlier job. The list shows the uploads from before an unconfirmed withdrawal.
- **Cost:** A coordinator that [has not seen those uploads](unconfirmed-upload-blocks-status.md) still cannot list the jobs.
- **Test:** `tests/simulation/test_worker_outages.py::test_list_and_names_omit_an_unconfirmed_creation_and_withdrawal`. It failed
  before the fix, and passes. The reproduction script passes; its control was not run.
