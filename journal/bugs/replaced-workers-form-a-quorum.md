# Replaced workers recovered the store alone, and their new job was lost

State: partly fixed. Harm: lost data.

- **Found by:** an independent, model-run test of this release's recovery.
- **Symptom:** In a group of 4, two of three absent workers were replaced. The store was then lost while the three others were down, and the first three were back. They acknowledged uploads, which were lost when the later placement returned.
- **Cause:** Quorums of two placements need not overlap, and a reconciliation needed no report of a spare.
- **Fix:** It waits while the absent spares and members of a group could form a quorum.
  **Given up:** a store that is rolled back without a restore, to the generation that those former members hold. The coordinator then sees the same bytes as in an unchanged
  cluster with its spares and S members down, which must keep running. Likewise, a former spare that has lost its disk equals a new one, so it ends the wait.
  Counting every empty spare as absent would block each recovery after spares were added. That was reasoned, not tried.
- **Cost:** With at least Q - S spares down, a reconciliation can need more than Q workers. The error names them.
- **Test:** `tests/simulation/test_absent_workers.py::test_replaced_workers_do_not_recover_the_store_alone` failed before the fix, and passes. `tests/known_issues/test_replacements.py` is expected to fail.
