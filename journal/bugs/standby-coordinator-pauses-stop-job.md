# The expiry of one coordinator's lease cancelled the other's attempts

State: fixed. Harm: hang or crash.

- **Found by:** an independent, model-run test of the limits.
- **Symptom:** No batch finished in 112 s while an idle standby paused for 6 s at a time.
- **Cause:** A leased transaction attached the `version` key to its lease. The expiry deleted the key, which the other coordinator
  took for a wipe.
- **Fix:** A second transaction, without the lease, writes the key. If it is lost, the periodic full read notices the change
  within 1 s.
- **Cost:** One more transaction per leased write.
- **Test:** `tests/simulation/test_recovery.py::test_lease_expiry_of_a_standby_keeps_the_version_key`. It failed before the fix,
  and passes. The reproduction script and its control pass.
