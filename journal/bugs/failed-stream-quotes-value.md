# The error of a failed Arrow stream quoted a value

State: fixed. Harm: leak.

- **Found by:** an independent, model-run test of the clients.
- **Symptom:** A stream that failed midway raised its producer's `OSError`, with the invalid value.
- **Cause:** Only conversion errors were replaced.
- **Fix:** It becomes a `CodedKMeansError` without the producer's message.
- **Cost:** Less detail in that error.
- **Test:** `tests/client/test_incomplete_inputs.py::test_error_of_a_failed_stream_quotes_no_value` failed before the fix, and passes. It was not rerun on a cluster.
