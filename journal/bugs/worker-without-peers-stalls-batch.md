# Workers with heartbeats but no peers can stall a batch

State: given up. Harm: hang or crash.

- **Found by:** an independent, model-run fault test.
- **Symptom:** With T = 1 and S = 2, two workers resume during a batch just as two others lose all their peers. The batch is abandoned after its stall
  timeout.
- **Cause:** Inferred, not traced: only T late workers can derive their deals from seeds. The others need frames that are still queued in the dealers
  that were cut off.
- **Fix:** Attempts after a stall [omit such workers](failed-links-defeat-agreement.md). The first stall remains, and costs no more than a crash: in the simulation,
  one batch is abandoned and all take 11.1 s, against one and 11.3 s if the same two workers are killed. Waiting for the links was tried: it abandons nothing, but takes 31.1 s, as long as the fault.
  No peer can relay the deals, since the dealers reach none, and the arbiter cannot require more holders while S workers are paused.
  A relay through the coordinator would need a second layer of encryption, and was not built.
- **Cost:** The stall timeout and the work of the running batches.
- **Test:** `tests/known_issues/test_pauses.py::test_workers_without_peers_stall_no_batch` fails. With T = S = 2, that schedule abandoned no batch.
  Without paused workers, 42 cuts at different stages and times never made the job report `paused`.
