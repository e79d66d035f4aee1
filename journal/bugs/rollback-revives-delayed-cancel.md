# A delayed cancellation overrode a later retry after a rollback of the store

State: partly fixed. Harm: lost data.

- **Found by:** an independent, model-run test of the core.
- **Symptom:** The job was cancelled after its confirmed retry, in 2 of 2 runs and in neither control.
- **Cause:** A rollback that needs no reconciliation keeps the generation. It repeats revisions, so a later request's fence key looked older
  than the delayed one. It also removes the key of a request that changed nothing, such as a repeated upload after a delayed withdrawal.
- **Fix:** For every ordered request, a revision permits a write only at the coordinator and in the epoch that have read it. A client that still
  waits renews it. [request-order.md](../request-order.md#rollbacks) has the alternatives, and the assumption that remains.
- **Cost:** Two more round trips for a change that moves to another coordinator, or crosses an interruption of the store. Not timed.
- **Test:** All 8 cases of `tests/simulation/test_delayed_requests.py` failed before the fix, and pass. A script with a proxy showed both causes on processes
  before the fix, and neither after it. `tests/known_issues/test_delayed_requests.py` shows the remainder, and is expected to fail.
