# The coordinator built circuits on its event loop

State: fixed. Harm: hang or crash.

- **Found by:** a model-run review of the code.
- **Symptom:** Predicting the memory of a batch of 1,024 clusters took 3.5 and 5.1 s of CPU for two batch sizes. A lease lasts 5 s.
- **Cause:** The prediction builds the batch's circuits, and admission called it directly.
- **Fix:** Above 64 clusters, each batch first builds them in a thread, one batch of a group at a time. With 64 clusters the build took 0.2 s.
- **Cost:** One thread switch per batch. Not measured.
- **Test:** `tests/scheduling/test_circuit_builds.py` failed without the fix, and passes. No expiry was reproduced on real processes.
