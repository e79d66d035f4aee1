# On congested uplinks, moves of a group's lease cancelled every preparation

State: fixed. Harm: hang or crash.

- **Found by:** [150 workers at eight sites](../full-size-table.md#a-first-attempt), with 15% of the bytes retransmitted.
- **Symptom:** After the uploads, no preparation of masks finished. The lease left its owner five times in 192 s, and returned within 6 s each time.
- **Cause:** An [idle lease](idle-lease-stays-with-silent-link.md) moves when a worker is silent only to its owner for 5 s. Preparations and repairs have no record in the store, so a group that ran only those counted as idle.
  The owner logged heartbeats that were up to 15 s late.
- **Fix:** A group is also busy while a responsive worker's heartbeat shows a plan of any coordinator.
- **Cost:** While those attempts run, a lease leaves an owner that cannot reach a worker only once that connection has closed, as during a job.
- **Test:** `tests/simulation/test_leases.py::test_preparation_outlasts_a_worker_that_is_silent_to_the_owner`. Seen to fail without the fix.
  The next run on separate machines had less congestion, so it does not confirm the fix.
