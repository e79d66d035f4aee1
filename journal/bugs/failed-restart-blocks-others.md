# `cluster up --restart` skips all later processes while one cannot start

State: fixed. Harm: hang or crash.

- **Found by:** an independent, model-run test of liveness.
- **Symptom:** With one unusable data directory, a killed worker and the coordinator stayed down.
- **Cause:** The first exception ended the loop over the processes.
- **Fix:** Each process's error is kept, and the first is raised after the others, and the etcd members, have started.
- **Cost:** A failed start is reported after the other processes listen.
- **Test:** `tests/cluster/test_launcher.py::test_process_that_cannot_be_spawned_does_not_keep_the_others_stopped` failed before the fix and passes
  with it. The reproduction script and its control pass.
