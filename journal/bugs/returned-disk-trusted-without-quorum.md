# A returning disk undid a receipt while another worker was down

State: fixed. Harm: lost data.

- **Found by:** a model-run review of this release's fixes.
- **Symptom:** A timed-out withdrawal, seal or deletion on that disk took effect after later confirmations.
- **Cause:** A worker without the latest generation was distrusted only if Q holders of that generation reported.
- **Fix:** The workers' copy of a fence lists the store's jobs. A worker that holds neither the fence nor its predecessor contributes only
  the records that this list allows. Waiting for more reports would have blocked a recovery with S workers down, and a volume id would miss
  a rollback of the same volume.
- **Cost:** Each fence's permanent copy has an entry per job, with the upload ids of those that have not succeeded.
- **Test:** `tests/simulation/test_fences.py::test_returning_volume_undoes_no_receipt_while_another_worker_is_down` failed before the fix,
  and passes. So did a script on processes. An independent, model-run test of the operator's tools found it too, and its script passes.
