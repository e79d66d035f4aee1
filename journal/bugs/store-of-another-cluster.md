# A coordinator accepted the store of another cluster

State: fixed. Harm: lost data.

- **Found by:** an independent, model-run review of the operator's tools.
- **Symptom:** By reading, the other cluster's placement and revocations would be copied to the workers.
- **Cause:** Only snapshots named their cluster.
- **Fix:** The generation names it. A coordinator exits, and a restore is refused, if it differs. A store of an earlier release
  gets the name when a coordinator first uses it.
- **Cost:** A field in record format 4.
- **Test:** `tests/coordinator/test_view.py::test_store_of_another_cluster_is_refused`. It failed before the fix, and passes.
