# A delayed cancellation overrides a later retry after a rollback of the store

State: open. Harm: lost data.

- **Found by:** an independent, model-run test of the core.
- **Symptom:** The job was cancelled after its confirmed retry, in 2 of 2 runs and in neither control.
- **Cause:** A rollback that needs no reconciliation removes the request's fence.
- **Fix:** None was tried.
- **Cost:** None.
- **Test:** None in the repository.
