# `replace-worker` suggested deletions, or refused, for a passing reason

State: fixed. Harm: false refusal.

- **Found by:** a model-run review of this release's fixes.
- **Symptom:** It suggested deleting all jobs during an outage of the store. Just after a coordinator's start, it reported no responsive spare, or too
  few shares.
- **Cause:** The advice was appended to every `UnavailableError`, and workers that had not reconnected counted as down.
- **Fix:** The advice needs missing workers and an active store. In its first 4 s, a coordinator gives no such advice, and waits for absent workers
  before it refuses.
- **Cost:** A refusal can take 4 s longer.
- **Test:** `tests/simulation/test_replacements.py::test_replacement_after_a_restart_waits_for_the_workers_to_reconnect`. Seen to fail without the
  fix. Not repeated on real processes. `tests/simulation/test_replacements.py::test_replacement_suggests_a_deletion_only_if_that_would_allow_it`.
