# Retired workers kept their shares

State: fixed. Harm: leak.

- **Found by:** an independent, model-run test of the reconfiguration.
- **Symptom:** Four healthy workers at a round trip of 100 ms retired with every share, and three disks gave the labels. So did workers that were down, and those kept running after their return. Workers that retired just after a `job delete` kept its rows. A read-only worker blocked the step for good.
- **Cause:** A coordinator's count of obsolete shares stood for the deletion, and it covered only the connected workers. Nothing released the shares of a replaced worker. A revoked worker got no greeting, so it never learned of its retirement.
- **Fix:** The worker itself erases its objects when it adopts the signed configuration that retires it. The command delivers that one to the retired workers first, and names each that does not confirm. It revokes them afterwards, so a repetition asks again. The refusal of a revoked worker carries the configuration. Only the worker writes its `retired` marker. The step waits until Q members hold each new share, and no longer for leaving or unwritable workers. A separate request to erase was rejected, because the administrator's certificate alone could then destroy a member's shares.
- **Cost:** Retiring a worker that is down takes 10 s longer. A retired key can read the latest configuration, which has the addresses and operators. The disk of a worker that never returns, or cannot write, must still be erased.
- **Test:** `tests/simulation/test_reconfiguration.py::test_leaving_workers_that_no_coordinator_reaches_delete_their_shares_or_are_named` and `tests/reconfiguration/test_local_cluster.py::test_retired_workers_delete_their_shares_also_after_a_return`.
