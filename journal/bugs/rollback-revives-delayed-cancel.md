# A delayed cancellation overrode a later retry after a rollback of the store

State: fixed. Harm: lost data.

- **Found by:** an independent, model-run test of the core.
- **Symptom:** The job was cancelled after its confirmed retry, in 2 of 2 runs and in neither control.
- **Cause:** A rollback that needs no reconciliation keeps the generation. It repeats revisions, so a later request's fence key looked older
  than the delayed one. It also removes the key of a request that changed nothing, such as a repeated upload after a delayed withdrawal.
- **Fix:** For every ordered request, a revision permits a write only at the coordinator and in the epoch that have read it. A client that still
  waits renews it. That missed a rollback between two of the coordinator's reads. So a request that a delayed one could undo also increases the
  generation number on the workers. [request-order.md](../request-order.md#rollbacks) has the alternatives.
- **Cost:** Two more round trips for a change that moves to another coordinator, or crosses an interruption of the store. Not timed.
  The increases add 40 to 100 ms on 12 workers. Repeating an upload to an open job needs Q workers of each group that can store records.
- **Test:** All 8 cases of `tests/simulation/test_delayed_requests.py` failed before the fix, and pass. A script with a proxy showed both causes on processes
  before the fix, and neither after it. The 7 rollbacks of `tests/simulation/test_concealed_rollbacks.py` failed without the increases, and pass.
  On processes, a SQLite file was restored in place during a coordinator's pause of at most 0.1 s. Without the increases, a delayed withdrawal and a delayed deletion
  each took effect, in one run each. With them, neither did.
