# A stale or withdrawn export without `--name` was refused once, and then joined the third night's job

State: fixed. Harm: wrong answer.

- **Found by:** an independent, model-run test of the clients.
- **Symptom:** A holder ran `participate` for its accounts, and with `--name` for its loans. The first export failed on two nights: status 2, and then status 0. Withdrawn rows returned likewise.
- **Cause:** [The earlier fix](stale-named-export-joins-later-job.md) covered only `--name`. Otherwise, any upload made a job the previous one.
- **Fix:** The rows are also compared with the newest job that has their default name, with the newest that has any default name, and with the withdrawals of every retained job.
- **Cost:** One more request for each earlier job with a withdrawal, or with only named uploads.
- **Test:** `tests/unattended/test_participate.py::test_stale_rows_without_a_name_stay_refused_after_a_night_with_only_a_named_upload` and `test_withdrawn_rows_stay_refused_after_a_night_with_another_upload` failed before the fix, and pass. So do both reproduction scripts.
