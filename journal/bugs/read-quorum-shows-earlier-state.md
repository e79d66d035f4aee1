# After a rollback, 2 S + 1 workers that missed a change can show an earlier state

State: open. Harm: wrong answer, until a worker with a later record connects.

- **Found by:** a model-run review of the documents.
- **Symptom:** In a group of 6, two replaced workers and one with an earlier disk show a cancelled job as open, beside a store that was rolled back. They confirm nothing. By the same
  count, 2 S + 1 reports can miss a state that was only shown, and never confirmed.
- **Cause:** They have the bytes of a cluster that never changed, and in which 2 S + 1 workers must allow reads. A group of 3 S + 1 is not affected, because 2 S + 1 = Q there.
- **Why it stays:** Reads would need Q reports after each start of a coordinator, or a replacement would need Q earlier members. Each withdraws a documented ability during the outages for which it exists.
- **Test:** `tests/known_issues/test_recovery.py::test_2_s_plus_1_workers_that_missed_a_replacement_show_no_earlier_state_after_a_rollback`, an expected failure.
