# A dropped change can be listed as confirmed after the time was set back by over 30 days

State: open. Harm: wrong answer.

- **Found by:** a model-run review of the documents.
- **Symptom:** A dropped cancellation and its repetition are both listed as confirmed. Entries of release 0.4.0 or earlier never show an outcome.
- **Cause:** The search for the later, conflicting entry starts 30 days before the dropped one's time. The entries of those releases name neither a subject nor a state version.
- **Why it stays:** Each request raises the generation, so most pending entries would need a search of the whole log, which took 48 s for ten years. An index by job would be a new stored format. Neither was built.
  For the earlier releases' entries, no data can decide it.
- **Test:** `tests/known_issues/test_recovery.py::test_dropped_change_is_undone_although_the_time_was_set_back_by_over_30_days`, an expected failure.
