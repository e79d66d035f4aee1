# Uploads that were complete before the cutoff were refused, because their commits were queued

State: fixed. Harm: lost data.

- **Found by:** an independent, model-run test of large clusters.
- **Symptom:** Of 40 uploads that began 12 s before the cutoff, 5 to 13 were refused although Q workers had stored them at least 3 s before it.
- **Cause:** The cutoff was compared with the time of the commit's turn in the coordinator's queue, and the closing waited for no queued commit.
- **Fix:** Workers report when they stored each staged share. [The closing records the uploads that were complete](../upload-cutoff.md), and the job waits for their commits.
- **Cost:** A complete upload whose client has ended delays the seal by 60 s.
- **Test:** The cases of `tests/simulation/test_cutoff.py` that include the upload failed before the fix. The reproduction script passes.
