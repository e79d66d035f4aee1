# `participate` uploads withdrawn rows under another name, in another order or to a replacement job

State: fixed. Harm: wrong answer.

- **Found by:** a model-run test of this release's fixes.
- **Symptom:** An automatic restart undid a withdrawal with status 0.
- **Cause:** The check used the fingerprint, which includes name and order, and only the current job.
- **Fix:** A withdrawal keeps the content digest. The client compares with the withdrawals of [every retained job](stale-default-export-joins-later-job.md) of that name.
- **Cost:** 50 bytes per withdrawal. Those of earlier releases have [only a fingerprint](upgrade-forgets-withdrawn-rows.md).
- **Test:** `tests/unattended/test_participate.py::test_withdrawn_rows_are_recognized_under_any_name_and_order_and_in_a_later_job` failed before the
  fix and passes with it. The reproduction script and its control pass.
