# A rolled-back store was trusted on one worker's report

State: fixed. Harm: lost data.

- **Found by:** an independent, model-run test of the documented limits.
- **Symptom:** A job succeeded with 200 of 800 acknowledged rows. Succeeded jobs showed as open or unknown.
- **Cause:** After 3 s, a starting coordinator accepted any number of reports.
- **Fix:** Reads need 2 S + 1 reports of each group, and job transactions need Q.
- **Cost:** A restarted coordinator is unavailable with fewer workers.
- **Test:** `tests/simulation/test_recovery.py::test_rolled_back_store_is_not_used_on_the_reports_of_two_workers`. It failed
  before the fix, and passes. Both reproduction scripts and their controls pass.
