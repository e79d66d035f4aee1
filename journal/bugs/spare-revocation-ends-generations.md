# A coordinator that reaches only a spare with an unconfirmed revocation ends every generation

State: fixed. Harm: a hang, for as long as the partition lasts. Release 0.5.0 has it too.

- **Found by:** an independent, model-run test of [the recovery's fixes](../recovery-evidence.md).
- **Symptom:** A revocation reached only a spare, and the store was lost. One coordinator then reached all members, and the other only that spare. There were over 100 activations a minute, and no request succeeded.
- **Cause:** An absent spare stays trusted. So the second coordinator ends the generation for the missing revocation, although it cannot reconcile, and the first never learns of it.
- **Fix:** A coordinator that cannot reconcile writes a reported revocation to the store, instead of ending the generation for it. Treating such spares as absent was rejected by reasoning: after a rollback, they can be the only evidence of a replacement.
- **Not covered:** By reading, an unconfirmed readmission or placement on such a spare has the same effect. That was not tested.
- **Cost:** None.
- **Test:** `tests/simulation/test_recovery_evidence.py::test_coordinator_that_reaches_only_a_spare_with_an_unconfirmed_revocation_blocks_no_job` failed before the fix.
