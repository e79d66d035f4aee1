# After the loss of a holder's key, `participate` refused new rows on every night

State: fixed. Harm: false refusal.

- **Found by:** an independent, model-run test of the fixes to the client.
- **Symptom:** A holder with a constant row count got status 2 for as long as a job with its old key and any holder's withdrawal was retained.
- **Cause:** [The check for a lost key](lost-key-hides-stale-export.md) covered every retained job with a withdrawal, and digests under that key never become comparable.
- **Fix:** It covers only the previous job and the later ones.
- **Cost:** Rows that were withdrawn under the lost key are accepted after a night with other rows.
- **Test:** `test_lost_key_refuses_no_rows_after_a_night_under_the_new_key` in `tests/unattended/test_participate.py` fails without the fix. The case passes on processes.
