# Later writes concealed a rollback from a running coordinator

State: fixed. Harm: lost data.

- **Found by:** a fault test in the simulation, after an unrelated change had shifted its schedule.
- **Symptom:** A withdrawal that the rollback had removed was confirmed. A repeated upload was confirmed without a fence, and the withdrawal's delayed record then undid it.
- **Cause:** A coordinator noticed a rollback by a lower version. Another coordinator's writes restored the version between two polls. The check of its own audit entries
  ran only once for each.
- **Fix:** Each transaction also writes one of 4,096 history keys, and names it in the version. At each change, a coordinator checks that the keys of the previous version
  and of its own writes still have at least their revisions. That replaces the check of audit entries. A later write hides the loss only if it uses the same key.
- **Cost:** One more key per transaction, and at most 4,096 empty values in the store. The further reads run concurrently with an existing one. Not timed.
- **Test:** `test_rollback_that_later_writes_conceal_revives_no_earlier_request` and `test_withdrawal_that_a_concealed_rollback_removes_is_not_confirmed_without_its_effect`
  in `tests/simulation/test_delayed_requests.py` failed before the fix, and pass. It was not shown on processes.
