# Repeating the interrupted upload of an Arrow stream saved a part of its rows

State: fixed. Harm: lost data.

- **Found by:** an independent, model-run test of the clients.
- **Symptom:** A receipt for about 3,500 of 10,000 rows.
- **Cause:** The cancelled call's thread kept draining the stream, and the repetition got the other batches. A stream that failed once lost its first batches too.
- **Fix:** A single-use stream is refused if an earlier conversion of it has failed or still runs.
- **Cost:** None. Only a `RecordBatchReader` or an iterator that supports weak references is recognized as single-use.
- **Test:** `tests/client/test_incomplete_inputs.py::test_stream_is_refused_after_a_partial_read` failed before the fix, and passes now. The reproduction script and its control pass.
