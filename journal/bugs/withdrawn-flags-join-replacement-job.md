# Withdrawn outcome flags entered a replacement job

State: fixed. Harm: wrong answer.

- **Found by:** an independent, model-run test of the clients.
- **Symptom:** A holder withdrew an export with wrong flags and uploaded a correction. After the job was replaced, `participate` saved the withdrawn export again, and the pooled rates were 0.9 instead of 0.1. An export in which only flags had changed was also refused as unchanged, or taken for the closed job's own.
- **Cause:** `content_digest` covered only the features, and served both to refuse duplicates and to recognize an upload.
- **Fix:** In a job with outcomes, the digest has a second MAC, of the whole rows. The client compares all of it. The coordinator compares the first half, so that records never count twice under other flags. A separate field was rejected, because it would change three stored records. An upload of release 0.5.0 is recognized in its own row order. It and its withdrawal [refuse the features under any flags](upgrade-accepts-stale-export.md).
- **Cost:** One more hash of each row in a job with outcomes; not measured.
- **Test:** `tests/unattended/test_upload_identity.py::test_withdrawn_flags_stay_refused_after_their_correction` and `test_export_with_the_previous_features_joins_the_next_job`; seen to fail before the fix and to pass with it. Both reproduction scripts pass.
