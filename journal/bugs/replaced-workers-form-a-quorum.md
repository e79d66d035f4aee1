# Replaced workers recovered the store alone, and their new job was lost

State: partly fixed. Harm: lost data.

- **Found by:** an independent, model-run test of this release's recovery.
- **Symptom:** In a group of 4, two of three absent workers were replaced. The store was then lost while the three others were down, and the first three were back. They acknowledged uploads, which were lost when the later placement returned.
- **Cause:** Quorums of two placements need not overlap, and a reconciliation needed no report of a spare.
- **Fix:** It waits while the absent spares and members of a group, with up to S emptied ones, could form a quorum.
  **Given up:** a store that is rolled back without a restore, and a worker whose disk predates the replacement. [No fix is possible](../replacement-quorums.md)
  while spares can rebuild a group that has lost most of its hosts. A prototype that gave up that ability fixed the first case.
- **Cost:** With at least Q - 2 S spares down, a reconciliation can need more than Q workers. The error names them.
- **Test:** In `tests/simulation/test_absent_workers.py`, `test_replaced_workers_do_not_recover_the_store_alone` and `test_replaced_workers_do_not_recover_the_store_beside_an_empty_member_or_spare` failed before the fixes, and pass. So does the finder's script, also with a lost disk. `tests/known_issues/test_replacements.py` is expected to fail.
