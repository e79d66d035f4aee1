# A restart of `participate` uploaded withdrawn rows again

State: fixed. Harm: wrong answer.

- **Found by:** an independent, model-run test of the clients.
- **Symptom:** The unit's nightly timeout restarted the command, and the job succeeded with the withdrawn rows.
- **Cause:** A repetition ignored the holder's withdrawals.
- **Fix:** `participate` refuses, with status 2, an upload whose fingerprint the holder has withdrawn from that job. `upload` and `--allow-unchanged` still add it. [withdrawn-rows-return.md](withdrawn-rows-return.md) replaces the fingerprint by the content digest.
- **Cost:** one protocol field.
- **Test:** `tests/unattended/test_participate.py::test_repetition_never_undoes_a_withdrawal`; seen to fail before the fix and to pass with it. The reproduction script and its control pass.
