# One slow worker got an upload refused that was complete 10 s before the cutoff

State: fixed. Harm: lost data.

- **Found by:** an independent, model-run test of large clusters.
- **Symptom:** With one worker behind a link of 6 Mbit/s, the client reported all rows as stored 10 s before the cutoff, and was then refused.
- **Cause:** The client sends its commit after the grace period for slow workers, and only that request made an upload complete.
- **Fix:** [The time of the shares decides](../upload-cutoff.md), and not that of the commit. The client is unchanged.
- **Cost:** The seal waits for the rest of that grace period.
- **Test:** `tests/simulation/test_cutoff.py::test_complete_upload_is_included_although_its_commit_follows_the_cutoff` failed before the fix. The reproduction script passes.
