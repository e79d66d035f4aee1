# A restore, or one flipped bit in the store, made all workers delete a committed iteration

State: fixed. Harm: lost data.

- **Found by:** an independent, model-run test of the operator's tools.
- **Symptom:** The iteration was `lost` within seconds, with every disk intact.
- **Cause:** Records were compared by name, and garbage collection followed the store's commit.
- **Fix:** Workers report digests, and their version replaces the store's. A worker keeps what its own commits name. A job whose
  stored record cannot be decoded is restored too. A checksum in the store would not have covered the restore.
- **Cost:** A worker reads its records at its start, and its commits before it deletes results.
- **Test:** `tests/simulation/test_recovery.py::test_commit_on_the_workers_replaces_an_unconfirmed_one_in_the_store`. It,
  `test_damaged_record_in_the_store_is_replaced_and_releases_no_result` and
  `test_worker_deletes_committed_results_only_for_a_tombstone` failed before the fix, and pass. Both reproduction scripts and
  their controls pass.
