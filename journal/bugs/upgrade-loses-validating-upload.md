# An upload that release 0.2.0 was validating was not resumed after the upgrade

State: fixed. Harm: lost data.

- **Found by:** an independent, model-run test of the operator's tools.
- **Symptom:** A closed job waited for the one worker that was down, although every worker had 37 staged files. With all workers up, the simulated job succeeded without the upload.
- **Cause:** Release 0.3.0 added commitments, which changed the size in the names of staged shares, so earlier ones counted as lost. Its upgrade step is to repeat unfinished uploads, which a closed job refuses.
- **Fix:** An encoding id of 32 digits names a share without a commitment, which is validated and repaired as such. Workers store no new segment under such an id, so a holder can neither avoid the commitment nor change those rows after the cutoff.
- **Cost:** None.
- **Test:** `tests/upgrade/test_validating_upload.py` failed before the fix, with and without a repair. A real upgrade from 27bf4e7 with a closed, validating job and one worker down gives the exact result, and timed out before.
