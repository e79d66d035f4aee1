# A job acknowledged uploads whose batches its seal could not store

State: fixed. Harm: lost data.

- **Found by:** a model-run review of the code.
- **Symptom:** A job accepted every upload, and then failed at its seal with more than 50,000 batches. With leader masks, that took about 50,000 times its `expected_row_count`.
- **Cause:** The admission counted batches of the job's largest size. The seal used the smaller batches of leader masks, rounded their number up for the lanes, and split some by holder.
  The admission also omitted each upload's padding, and the last batch of each group.
- **Fix:** The admission counts an upper bound for the largest batches. If the preferred batches are too many, the seal takes those.
  Running the seal's own function at each admission was rejected: its result depends on the order of the acknowledgements, and it visits every segment.
- **Cost:** Such a job may run without its masks. If even its split batches are too many, a batch with many holders needs more memory than planned.
- **Test:** In `tests/coordinator/test_record_limits.py`, the tests of batches with masks and of the padding failed before the fix.
