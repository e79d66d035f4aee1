# A suspect kept its wrong share of a committed object, so the job stayed paused

State: fixed. Harm: hang or crash.

- **Found by:** an independent, model-run test of the changes to the records.
- **Symptom:** With S workers down, a warm start from centers with one wrong share never began. This was a regression within
  this release.
- **Cause:** A worker refused to delete any object that its commits name, also when the fault handler wanted it repaired.
- **Fix:** That deletion says that it is for a repair. The fault handler has first checked the other copies.
- **Cost:** A field in the protocol.
- **Test:** `tests/simulation/test_worker_outages.py::test_suspect_discards_its_wrong_share_of_a_committed_object_with_s_workers_down`.
  It failed before the fix, and passes. The reproduction script passes; its control was not run.
