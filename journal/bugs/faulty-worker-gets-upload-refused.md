# One faulty worker could get a valid upload refused, also after the cutoff

State: fixed. Harm: lost data.

- **Found by:** a model-run review of the journal; reproduced in the simulation.
- **Symptom:** with S workers down, a valid upload was refused if one worker sent wrong messages for ten attempts, or held a wrong staged share. So was one with a missing and a wrong staged share. With E = 0, one wrong share of a coordinate
  gave the verdict that a value was out of range.
- **Cause:** every failed check counted against the upload, a staged share was never restored, and one attempt's verdict was final.
- **Fix:** a holder's shares can fail only the commitment and the degree check, so no other failure counts.
  If nobody can be omitted, a named worker's staged shares are repaired once, and their commitment checks that repair. With E = 0, a second attempt must confirm a verdict.
  A first fix checked only the mask beforehand, and a worker that was wrong in the degree check alone still looked like an inconsistent upload. Now each answer has a second value under a scaled challenge.
  The rows cancel in their difference, so its inconsistency is a worker's fault. So are a failed self-check, a commitment that passes when it is read again, and a verdict of one worker alone.
  A repair of staged shares checks its senders' commitments, ignores a sender that fails, and after one failure starts with the same degree check. If too few senders remain, it waits for the workers that are down.
  Never refusing while a worker is down was rejected: one inconsistent upload would then block its job. A fault still counts if it acts exactly like other stored bytes, in both computations and in up to ten attempts.
- **Cost:** a validation compresses its rows twice. With S workers down, a faulty worker now delays the acknowledgement and the seal until its fault ends, or until `job seal --without HOLDER`.
- **Test:** in `tests/simulation/test_small_groups.py`, `test_valid_upload_outlasts_the_fault_of_a_needed_worker`, `test_valid_upload_is_acknowledged_although_a_needed_staged_share_is_wrong` and
  `test_wrong_coordinate_share_in_one_validation_without_surplus_does_not_refuse_the_upload` failed before the fix. So did the cases of `tests/simulation/test_upload_verdicts.py` with a valid upload.
  On real processes, a wrong staged share and a patched worker each lost a complete upload before the second fix, and none after it.
