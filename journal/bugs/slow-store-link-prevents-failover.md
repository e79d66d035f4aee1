# A coordinator with a slow link to etcd kept its leases beside healthy standbys

State: fixed. Harm: hang or crash.

- **Found by:** an independent, model-run test of the leases.
- **Symptom:** With a round trip of 4.5 s, the owner's record kept expiring, no lease moved, and a job of 50 rows was at iteration 2 of 15 after 120 s.
- **Cause:** The answer that its lease had expired counted as a renewal, so the owner never stopped its `KeepAlive` messages.
- **Fix:** Only a successful renewal counts.
- **Cost:** Behind full uplinks, an owner whose renewals all fail for 40 s is replaced.
- **Test:** `tests/simulation/test_leases.py::test_standby_takes_over_from_an_owner_whose_renewals_are_all_too_late` failed before the fix, and passes.
