# After a failed check, a hung disk stopped a repair

State: fixed. Harm: hang or crash.

- **Found by:** a model-run review of this release's fixes.
- **Symptom:** With one wrong share and one hung disk, a share was not repaired within 120 simulated seconds. With that worker down, it was.
- **Cause:** The hung worker counted as a sender, so retries omitted one that was needed. [Tasks](sweep-counts-unwritable-worker.md) had the same
  mistake.
- **Fix:** A worker that reports a hung disk is no sender if the others suffice. `cluster status --wait-ready` also no longer calls responsive workers
  "not connected"; `tests/cluster/test_readiness.py` checks that message.
- **Cost:** A disk counts as hung only after 20 s.
- **Test:** `tests/simulation/test_hung_senders.py::test_repair_after_failed_checks_does_not_depend_on_a_hung_disk`. Seen to fail without the fix. Not
  repeated on real processes.
