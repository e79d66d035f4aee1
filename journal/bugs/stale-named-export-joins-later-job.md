# A stale export was refused once, and then joined the third night's job

State: fixed. Harm: wrong answer.

- **Found by:** an independent, model-run test of the clients.
- **Symptom:** A holder ran `participate` with two names. One export failed on two nights: status 2 in the first, and status 0 in the second.
- **Cause:** The rows were compared only with the newest job that had any upload of the holder.
- **Fix:** With `--name`, they are also compared with the newest job that has an upload of that name, and with the withdrawals since.
- **Cost:** A few more requests per night.
- **Test:** `tests/unattended/test_participate.py::test_stale_rows_of_one_upload_name_stay_refused_after_a_night_without_it` failed before the fix, and passes. So do the reproduction script and its control.
