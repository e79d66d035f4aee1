# A loss of the store dropped a complete upload that awaited its commit

State: partly fixed. Harm: lost data.

- **Found by:** a model's review of the cutoff's fix.
- **Symptom:** In the simulation, the store was lost between the closing and a late commit, and the job succeeded without that upload.
- **Cause:** Workers had a copy of an upload's record only from its commit on.
- **Fix:** They also get one when the closing finds it complete, under another name than the committed one, which a recovery prefers. Its expiry leaves a tombstone.
- **Cost:** The upload is still dropped if the store is lost before both its commit and the closing, and its client cannot store it again before the cutoff. It was never acknowledged, and the client is told. Copying every record from its beginning would need a tombstone for each abandoned upload; I did not build that.
- **Test:** `tests/simulation/test_cutoff.py::test_upload_that_was_complete_at_the_cutoff_survives_a_loss_of_the_store` failed with a commit before the fix, and passes. `tests/known_issues/test_cutoff.py` shows the rest.
