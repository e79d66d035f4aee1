# An upload timed out in the queue of a healthy coordinator

State: fixed. Harm: false refusal.

- **Found by:** [The full-size run](../full-size-table.md#findings), in which a `CommitUpload` got no response for 60 s. That this was its cause is inferred from [a benchmark](../coordinator-load.md#fast-workers), whose requests waited up to 44 s.
- **Cause:** The transactions that begin and submit uploads run in turn, and a request got no response until its turn had ended.
- **Fix:** After 5 s in which other uploads have advanced, a waiting request gets `BusyError`. The client repeats it, and restarts its timeout.
- **Cost:** That request returns to the end of the queue.
- **Test:** `tests/simulation/test_upload_queue.py`. Seen to fail without the fix.
