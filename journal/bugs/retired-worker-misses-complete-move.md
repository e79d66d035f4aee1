# A worker that was down during a complete move kept its shares after the advised start

State: fixed. Harm: leak, and a false message.

- **Found by:** an independent, model-run test of the fix that made retired workers erase their shares.
- **Symptom:** All workers and the coordinator moved while one old member was down. The command said to start it once. `cluster up` succeeded, and after 60 s the worker still had its label shares.
- **Cause:** It could learn of its retirement only from a peer, and no process remained at any address that it knew.
- **Fix:** The command has the operator copy the bundle's signed `cluster.toml` first, with which [`cluster up` erases the worker without a peer](retired-worker-start-or-deletion-fails.md).
  Without that file, only a connection from outside could tell it. Dialing the retired addresses was rejected and not built: it would have no end, and they may belong to strangers by then.
- **Cost:** One more step for the operator. Without it, such a worker keeps its shares, and `cluster up` reports nothing.
- **Test:** `tests/reconfiguration/test_hosts.py::test_remedy_of_the_warning_erases_a_retired_worker_that_reaches_no_peer` failed before the fix, and passes. The reproduction script passes, also if it copies only that file.
