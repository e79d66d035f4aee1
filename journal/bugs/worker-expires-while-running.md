# A local `cluster up` fails beside a worker whose certificate expired while it ran

State: open. Harm: false refusal.

- **Found by:** an independent, model-run test of this release's fixes.
- **Symptom:** After another worker's restart, it gave status 1 after 134 s although a quorum was ready, in 2 of 2 runs.
- **Cause:** The expired worker keeps its connection to the coordinator. The restarted one counts as ready only with a link to it.
- **Fix:** None has been tried.
- **Cost:** None.
- **Test:** `tests/known_issues/test_operations.py::test_restarted_worker_is_ready_without_a_link_to_an_expired_one` is expected to fail. It uses that state's status, and no cluster.
