# A removed holder's `participate` never ended while one coordinator was down

State: fixed. Harm: hang or crash.

- **Found by:** an independent, model-run test of the holders' commands.
- **Symptom:** It retried until its timeout instead of reporting the revocation.
- **Cause:** A rejection was final only if every coordinator gave one.
- **Fix:** A coordinator's refusal of the client's own certificate as revoked is final if no other coordinator is reachable.
- **Cost:** A faulty coordinator can end a command with status 1 while all others are down.
- **Test:** `tests/client/test_coordinator_pool.py::test_only_a_revocation_of_the_client_is_final_while_another_coordinator_is_down`. The reproduction script fails before the fix and passes with it.
