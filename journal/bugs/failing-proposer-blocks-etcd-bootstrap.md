# One etcd member that kept crashing blocked a new store

State: fixed. Harm: hang or crash.

- **Found by:** an independent, model-run test of [the token election](old-etcd-member-returns.md).
- **Symptom:** With a full disk on member 0 under `cluster up --restart`, two healthy members never started. This was a regression
  within this release.
- **Cause:** The others always followed the lowest index, which returned before their timeout.
- **Fix:** A member that starts again [puts its proposal last](../etcd-recovery.md#the-order-of-the-proposals).
- **Cost:** Such a store starts up to 15 s late.
- **Test:** `tests/cluster/test_etcd_election.py::test_majority_elects_a_token_while_the_first_proposer_keeps_crashing` failed before the fix,
  and passes. The reproduction script and its control pass.
