# Concurrent uploads were admitted one at a time

State: fixed. Harm: hang or crash.

- **Found by:** a benchmark of the coordinator, and an independent, model-run test of large clusters.
- **Symptom:** At 30 ms to the store, 40 uploads stayed `storing` for up to 14 s. A request that got `BusyError` returned to the end of the queue.
- **Cause:** An upload needs three transactions that are conditional on its job's revision: its beginning, its commit and its acknowledgement. Each served one upload.
- **Fix:** The requests that wait for one job share a transaction, and each is planned on the state that the earlier ones produce. Up to 25 acknowledgements share one too.
  A request stays queued after `BusyError`, and its repetition waits for it. In the simulation, with 30 ms for a read and 90 ms for a transaction, 40 uploads took 26 to 27 s before and 4.2 to 4.6 s after. One takes 1.8 to 2.0 s.
  On real processes, with 6 workers, 30 ms to etcd and a load average of 25 on 8 cores, 40 uploads took 32 to 36 s before and 5.6 to 7.0 s after, in three runs each. One took 1.7 s, so the target of three times is not shown there.
  My first version let the request that held a lock write for the others. It could not answer `BusyError` meanwhile, and timed out in the existing test of a slow queue.
- **Cost:** An error of the store ends all of the job's queued requests, which their clients repeat. Withdrawals still take one transaction each.
- **Test:** `tests/simulation/test_upload_queue.py::test_40_concurrent_uploads_take_at_most_three_times_as_long_as_one` failed before the fix.
