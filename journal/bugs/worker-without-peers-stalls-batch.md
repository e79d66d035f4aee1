# Workers with heartbeats but no peers can stall a batch

State: partly fixed. Harm: hang or crash.

- **Found by:** an independent, model-run fault test.
- **Symptom:** With T = 1 and S = 2, two workers resume during a batch just as two others lose all their peers. The batch is abandoned after its stall
  timeout.
- **Cause:** Inferred, not traced: only T late workers can derive their deals from seeds. The others need frames that are still queued in the dealers
  that were cut off.
- **Fix:** Attempts after a stall [omit such workers](failed-links-defeat-agreement.md). The first stall remains. Relaying encrypted deals was not
  attempted.
- **Cost:** The stall timeout and the work of the running batches.
- **Test:** `tests/known_issues/test_pauses.py::test_workers_without_peers_stall_no_batch` fails. With T = S = 2, that schedule abandoned no batch.
  Without paused workers, 42 cuts at different stages and times never made the job report `paused`.
