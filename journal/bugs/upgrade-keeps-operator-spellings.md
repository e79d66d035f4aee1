# After an upgrade from 0.2.0, a replacement gives one operator T + 1 positions

State: fixed. Harm: leak.

- **Found by:** an independent, model-run test of operations.
- **Symptom:** A spare of `north bank` joined a group with a member of `North Bank`.
- **Cause:** Only `cluster init` normalized the names.
- **Fix:** The choice of a spare and the client's check before each share normalize them too. Loading the cluster file does not, so that a cluster
  which already exceeds the limit can start and replace a worker.
- **Cost:** Such a cluster takes no uploads until then.
- **Test:** `tests/coordinator/test_replacement.py::test_spellings_that_an_earlier_release_stored_are_one_operator` failed before the fix and passes
  with it. The reproduction script and its control pass.
