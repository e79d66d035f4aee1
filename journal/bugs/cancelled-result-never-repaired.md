# A result that was recorded just after a cancellation got no repair

State: fixed. Harm: lost data.

- **Found by:** an independent, model-run test of durability.
- **Symptom:** After three single disk losses in a cancelled job, `job retry` committed labels that were lost.
- **Cause:** The result's transaction did not depend on the job's revision, and no view rereads the results of a stopped job.
- **Fix:** Results and copies of batches are written only under the revision of a running job. Commits also [check the
  inventories](commit-without-quorum.md). Rereading the results of stopped jobs would make the coordinator's periodic work grow with them.
- **Cost:** Predicted: a batch that ends during a cancellation runs again, and a result that meets a commit takes a second transaction.
- **Test:** `tests/simulation/test_disk_faults.py::test_no_result_is_recorded_after_a_cancellation`. Seen to fail without the fix, and to
  pass with it. The reproduction script no longer finds its trigger in 240 s, and reports a failed set-up. An [adapted
  copy](../reproduction-scripts.md) shows the bug on 94723cb, and passes now.
