# Two coordinators admitted two uploads of which the disks fit one

State: fixed. Harm: hang or crash.

- **Found by:** an independent, model-run test of the core.
- **Symptom:** Two uploads to different jobs began at once through different coordinators. Both were admitted, and neither ended.
- **Cause:** The disk check reads the uploads of all jobs, but its transaction was conditional only on one job's revision.
- **Fix:** The beginning of every upload writes one key of the cluster, and is conditional on the revision that the check has seen.
- **Cost:** Beginnings in different jobs can conflict, and are then planned again. The key is read with the view, in no further request.
- **Test:** `tests/simulation/test_upload_queue.py::test_two_coordinators_admit_only_one_of_two_uploads_that_the_disks_do_not_fit_together` failed before the fix.
