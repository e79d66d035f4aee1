# A record that arrived between a worker's report and its fence undid a receipt

State: fixed. Harm: lost data.

- **Found by:** a model-run review of this release's fixes.
- **Symptom:** A delayed withdrawal or deletion that the store had lost took effect after a later receipt.
- **Cause:** The worker then stored the fence, which made all its records trusted.
- **Fix:** A worker stores a generation only if the sender has received all its digests.
- **Cost:** A generation is sent again if it crosses a digest.
- **Test:** `tests/simulation/test_fences.py::test_record_that_arrives_between_a_report_and_the_fence_undoes_no_receipt` failed before the
  fix, and passes. Not repeated on real processes.
