# An upload that release 0.2.0 was validating is not resumed after the upgrade

State: open. Harm: lost data.

- **Found by:** an independent, model-run test of the operator's tools.
- **Symptom:** A closed job waited for the one worker that was down, although every worker had 37 staged files. It showed twice on processes.
- **Cause:** By reading: release 0.3.0 added commitments, which changed the size in the names of staged shares, so earlier ones count as lost. Its upgrade step is to repeat unfinished uploads, which a closed job refuses.
- **Fix:** None was tried.
- **Cost:** None.
- **Test:** `tests/known_issues/test_staged_names.py` shows the changed name, and is expected to fail.
