# One faulty worker could get a valid upload refused, also after the cutoff

State: partly fixed. Harm: lost data.

- **Found by:** a model-run review of the journal; reproduced in the simulation.
- **Symptom:** with S workers down, a valid upload was refused if one worker sent wrong messages for ten attempts, or held a wrong staged share. So was one with a missing and a wrong staged share. With E = 0, one wrong share of a coordinate
  gave the verdict that a value was out of range.
- **Cause:** every failed check counted against the upload, a staged share was never restored, and one attempt's verdict was final.
- **Fix:** a validation first checks a random mask, in every group. A holder's shares can fail only the commitment and the degree check, so failures in other stages count only after each worker
  has been omitted twice. If nobody can be omitted, a named worker's staged shares are repaired once, and their commitment checks that repair. With E = 0, a second attempt must confirm a verdict.
  What remains: with S workers down, a worker that is wrong in the degree check alone, ten times, looks exactly like an inconsistent upload. Failed repairs of staged shares also still count.
- **Cost:** one more hop per validation in small groups. With S workers down, a faulty worker now delays the acknowledgement and the seal until its fault ends.
- **Test:** in `tests/simulation/test_small_groups.py`, `test_valid_upload_outlasts_the_fault_of_a_needed_worker`, `test_valid_upload_is_acknowledged_although_a_needed_staged_share_is_wrong` and
  `test_wrong_coordinate_share_in_one_validation_without_surplus_does_not_refuse_the_upload` failed before the fix. `tests/known_issues/test_checks.py` has the remainder.
