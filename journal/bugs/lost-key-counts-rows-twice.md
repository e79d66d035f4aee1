# After the loss of a holder's key, a repeated upload counted twice

State: fixed. Harm: wrong answer.

- **Found by:** an independent, model-run test of the clients.
- **Symptom:** A holder uploaded an array, got a new key and repeated the call. The job had 2,000 rows instead of 1,000, in 2 of 2 runs.
- **Cause:** An array's default name and the digest of the rows are MACs under the holder's key. Digests under two keys differ, which was taken for other rows.
- **Fix:** An upload records a MAC of the job id alone. If that differs from the one of an upload with the same row count, the new upload is refused without `allow_duplicate`. Uploads of earlier releases have no such MAC, and are not compared.
- **Cost:** Other rows of the same count need `--allow-duplicate`. Manifests have one more field.
- **Test:** `test_upload_is_not_repeated_under_another_key` in `tests/simulation/test_validating_uploads.py` fails without the fix. On processes, the repetition is refused.
