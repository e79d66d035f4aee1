# A change of the groups undid a confirmed replacement

State: fixed. Harm: lost data.

- **Found by:** an independent, model-run test of the reconfiguration.
- **Symptom:** `replace-worker` succeeded between the signature of the new groups and its delivery. The replaced worker was then a member again, with fresh shares.
- **Cause:** A coordinator cannot know whether the successor of a configuration with a target is signed, and that successor discards the placement.
- **Fix:** A replacement is refused under a target. Its write is conditional on the configuration in the store, so an earlier one is in the status from which the command signs, and drops the target.
- **Cost:** During a transfer, a worker can be replaced only after the change is finished or abandoned.
- **Test:** `tests/simulation/test_reconfiguration.py::test_replacement_is_refused_once_the_new_groups_may_be_signed`.
