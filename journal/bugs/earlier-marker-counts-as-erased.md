# The `retired` marker of release 0.5.0 counted as proof of a deletion

State: fixed. Harm: leak.

- **Found by:** an independent, model-run test of the fix that repeats a failed deletion, as a lead from the code.
- **Symptom:** `cluster up` neither erased nor named a retired worker with an empty marker.
- **Cause:** An empty marker meant that the shares were gone. Release 0.5.0 wrote such markers on hosts and in bundles, and deleted no share.
- **Fix:** Only a marker that says `erased` counts. So `cluster up` also erases the workers that release 0.5.0 retired.
- **Cost:** One more process start for each of those, and a warning at each `cluster up` while its directory cannot be erased.
- **Test:** `tests/reconfiguration/test_local_cluster.py::test_retired_worker_without_a_key_stops_no_start_and_repeats_a_failed_deletion` failed with an empty marker before the fix, and passes.
