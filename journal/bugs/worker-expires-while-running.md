# A local `cluster up` fails beside a worker whose certificate expired while it ran

State: fixed. Harm: false refusal.

- **Found by:** an independent, model-run test of this release's fixes.
- **Symptom:** After another worker's restart, it gave status 1 after 134 s although a quorum was ready, in 2 of 2 runs.
- **Cause:** The expired worker keeps its connection to the coordinator. The restarted one counts as ready only with a link to it.
- **Fix:** The coordinator requires no link to a member whose certificate has expired, if the other responsive members are a quorum.
  The first version used the cluster's time, so `cluster status` failed without a majority of clocks. An existing test showed that. It now uses the coordinator's own clock.
- **Cost:** None.
- **Test:** `tests/coordinator/test_cluster_status.py::test_restarted_worker_is_ready_without_a_link_to_an_expired_one` failed before the fix. It replaces an expected failure
  that gave the old status to the client. The finder's script passes on real processes.
