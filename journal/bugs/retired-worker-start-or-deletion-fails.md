# A retired worker stopped its host's start, or never repeated a failed deletion

State: fixed. Harm: leak, and a false refusal.

- **Found by:** an independent, model-run test of the fix that made retired workers erase their shares.
- **Symptom:** A host that was installed from a bundle without keys could not start, because its retired worker had no key. A worker that retired while its volume was absent kept its shares after the volume's return.
- **Cause:** One marker stood both for "do not start" and for "erased". Without it, the retired worker started like any other. With it, nothing tried the deletion again.
- **Fix:** The marker says whether shares may remain. `cluster up` first runs each such worker, and each unmarked one that the signed configuration retires, only to delete its shares. That needs no key and no port, and a failure is a warning.
- **Cost:** While the deletion fails, each `cluster up` of that host takes one more process start, and at most 10 s longer.
- **Test:** `tests/reconfiguration/test_local_cluster.py::test_retired_worker_without_a_key_stops_no_start_and_repeats_a_failed_deletion` failed before the fix, and passes. So do both reproduction scripts.
