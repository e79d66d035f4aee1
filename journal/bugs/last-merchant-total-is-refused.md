# A last record of the merchant TOTAL is refused

State: open. Harm: false refusal.

- **Found by:** an independent, model-run test of the clients.
- **Symptom:** 71 of 400 such files without ids were refused, against 1 of 400 before the check of weighted means.
- **Cause:** `AVERAGE_QUANTILE` takes up to a quarter of ordinary records for weighted means.
- **Fix:** None was tried.
- **Cost:** None.
- **Test:** None in the repository.
