# An upload that full disks could not validate blocked a closed job

State: fixed. Harm: hang or crash.

- **Found by:** an independent, model-run test of the operator's tools.
- **Symptom:** After the seal, `withdraw` was refused, and `job seal --without` exited with 0 but discarded nothing, in 2 of 2 runs. The other holders' rows could not be used.
- **Cause:** Only missing shares and failed checks made an upload count as blocked.
- **Fix:** So does a validation that was abandoned for failed writes. The status names the upload, and only `--without` discards it.
  A first version read the write errors in the heartbeats. It failed the test, because a successful probe clears them between attempts.
  A review found that each new attempt cleared the state too. It now outlasts them, which `..._stays_blocked_during_a_long_attempt` tests.
- **Second fix:** A validation counts as blocked only after two failed attempts, and its parts start anew when it is divided. On real full disks, `job seal --without` in that gap of
  about 3 s discarded nothing, in 2 of 2 runs. The job stores the request's holders, so the owner of the group's lease now discards such an upload whenever it becomes blocked.
  `test_seal_without_its_holder_discards_an_upload_that_is_blocked_only_later` failed before that.
- **Cost:** None.
- **Test:** `tests/simulation/test_validating_uploads.py::test_seal_without_its_holder_discards_an_upload_that_full_disks_cannot_validate` failed before the fix.
  The finder's script no longer reaches this state, because [its upload is refused](workers-count-one-disk-repeatedly.md).
