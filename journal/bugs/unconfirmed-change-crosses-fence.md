# An unconfirmed change returned from the network, a snapshot or a volume

State: fixed. Harm: lost data.

- **Found by:** an independent, model-run test of the recovery.
- **Symptom:** A change timed out, the store lost it, and later changes were confirmed. It then undid them, when a partition healed, a snapshot was
  restored or a volume returned. A lost creation also returned beside its repetition.
- **Cause:** [The fence](unconfirmed-change-returns.md) was written only if a worker was absent. Deletions ignored it, a restore kept unconfirmed
  creations and seals, and a worker was trusted without the fence's record or before a quorum had reported.
- **Fix:** Every epoch gets a fence before its first confirmation, and deletions respect it. A fence follows only a generation that is on a quorum,
  and a job's records go only to workers that hold the generation. The first version lacked these two rules, so the numbers of a lost branch could
  win. If Q members hold the latest generation, a reconciliation trusts no other member. That left
  [a delayed record](record-arrives-between-report-and-fence.md) and [a returning disk](returned-disk-trusted-without-quorum.md).
- **Cost:** One permanent record and two more round trips to the workers for the first change after each start or outage of the store. Not timed.
- **Test:** `tests/simulation/test_unconfirmed_changes.py`. Each function was seen to fail without its fix.
  The finder's scripts pass on real processes.
