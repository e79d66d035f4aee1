# An upload's first receipt could come while its shares survived no further loss

State: fixed. Harm: lost data.

- **Found by:** an independent, model-run check of recorded histories.
- **Symptom:** In a group of 4, a client was killed during the validation, and a disk was lost. The repeated upload returned its receipt with shares on 2 workers. One loss after that receipt lost the upload.
- **Cause:** The receipt of a stored manifest counted as a repetition, and needed only enough shares for a repair. In a closed job it needed none.
- **Fix:** Every receipt needs S more shares than a repair, as long as the job keeps those rows.
- **Cost:** In small groups, a receipt can wait for a repair. With more than S workers down, that of a closed job can be unavailable too.
- **Test:** Both cases of `tests/simulation/test_lost_uploads.py::test_receipt_waits_until_the_shares_survive_another_loss` failed before the fix, and pass. So does the finder's script.
