# Full disks of the old group stopped a change without a named cause

State: partly fixed. Harm: hang or crash.

- **Found by:** an independent, model-run test of the operators' procedures.
- **Symptom:** The command waited for the new groups to store the audit log, although those were empty and healthy.
- **Cause:** A new member counts once its audit segments equal those of 2 S + 1 old members. Full ones keep an earlier segment, and only the new members' disks were checked.
- **Fix:** The command names the old members that cannot write. It continues once they can. Completing without them was not built: a segment is named by its digest, so the inventories cannot show that a later one contains an earlier one.
- **Cost:** More than S full disks of a group still need free space before the cluster can leave them.
- **Test:** `tests/reconfiguration/test_plan.py::test_each_step_waits_for_its_condition`. `tests/known_issues/test_reconfiguration.py` has the rest.
