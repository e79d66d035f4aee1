# A worker that was added at the upgrade received the rows in plaintext

State: fixed. Harm: leak.

- **Found by:** a model that read the check of a first start, and then ran it on data of release 0.4.0.
- **Symptom:** With one more worker and `group_size` raised from 6 to 7, the repair wrote an open job's rows to that worker. A download showed every center as withheld.
- **Cause:** The secrets are at the points that follow the workers', and no record of an earlier release has the size.
- **Fix:** A coordinator admits only [positions that shares prove](../stored-configuration.md#an-added-worker-received-the-rows). A download checks its slots and their range.
- **Cost:** If the last worker of every group has lost its shares at the upgrade, the operator sets `confirmed_group_size`.
- **Test:** `tests/upgrade/test_edited_configuration.py::test_worker_at_an_added_position_gets_no_repair_and_an_emptied_one_needs_a_confirmation` has that history. `tests/upgrade/test_raised_group_size.py` has it with two groups, and with an added one.
