# Replacements of full workers lost a complete upload

State: fixed. Harm: lost data.

- **Found by:** an independent, model-run test of this release's fixes.
- **Symptom:** With 4 of 6 disks full, four replacements within a second lost an upload that was complete before the cutoff, in 2 of 2 runs.
- **Cause:** [Another fix](upload-on-full-disks-blocks-closed-job.md) listed such validations as failing, and a failing validation's shares block no replacement.
- **Fix:** They have their own list, which only the status and `job seal --without` read.
- **Cost:** None.
- **Test:** `tests/simulation/test_validating_uploads.py::test_replacements_keep_an_upload_that_full_disks_cannot_validate` failed before the fix. The finder's script passes on real processes.
