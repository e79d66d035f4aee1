# The administrator's client keeps using a coordinator that it has revoked

State: fixed. Harm: leak.

- **Found by:** an independent, model-run test of operations.
- **Symptom:** Later commands went to the revoked key, which refused `replace-worker` for lack of a spare.
- **Cause:** The client did not record its own revocations, and a coordinator without workers gave a final refusal.
- **Fix:** The client records them. A coordinator that lacks a quorum which another one has answers that it is unavailable.
- **Cost:** None.
- **Test:** `tests/cluster/test_key_replacement.py::test_administrator_stops_using_a_coordinator_that_it_has_revoked` failed before the fix and passes
  with it. The reproduction script and its control pass.
