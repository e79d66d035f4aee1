# Replaced workers recovered the store alone, and their new job was lost

State: fixed. Harm: lost data.

- **Found by:** an independent, model-run test of this release's recovery.
- **Symptom:** In a group of 4, two of three absent workers were replaced. The store was then lost while the three others were down, and the first three were back. They acknowledged uploads, which were lost when the later placement returned.
- **Cause:** Quorums of two placements need not overlap, and a reconciliation needed no report of a spare.
- **Fix:** [2 S + 1 earlier members fence each replacement](../replacement-quorums.md), so any of their quorums knows of it. The first fix only waited for absent spares. It missed a store that was rolled back
  without a restore, and a worker whose disk predated the replacement. That wait remains for the generations that 0.4.0 wrote. No fence can be added to its replacements afterwards, so [changes wait too](early-replacements-are-not-fenced.md).
- **Cost:** With fewer than 2 S + 1 surviving members, the operator first starts lost workers with empty disks.
- **Test:** `tests/simulation/test_placement_fences.py::test_earlier_members_confirm_nothing_after_successive_replacements` lost the job in 4 of 9 cases before the fix: all three rollbacks, and a lost store beside a new member's earlier disk.
  `tests/simulation/test_absent_workers.py::test_workers_that_release_0_4_replaced_do_not_recover_the_store` covers the wait.
