# `cluster check` passed while the disks of an idle cluster had failed

State: fixed. Harm: wrong answer.

- **Found by:** an independent, model-run test of the operator's tools.
- **Symptom:** With one read-only and one full volume in a group of 4, the check had status 0 and `cluster status` named no disk. The next `job create` failed.
- **Cause:** A worker probed its disk only after a write had failed. The status ignored the free space, and the quorum margin ignored write errors.
- **Fix:** Each worker writes a file without a name every 5 s. A full disk with masks is no error, because they yield. The status also names a worker with too little space for any upload, and the margin omits workers with a write error.
- **Cost:** One write and fsync of under 4 KiB per worker in 5 s. While writes hang, so does the worker's scan for damaged files.
- **Test:** `tests/status/test_simulated.py::test_disks_that_fail_in_an_idle_cluster_are_named_and_count_in_the_margin` failed before the fix, and passes.
