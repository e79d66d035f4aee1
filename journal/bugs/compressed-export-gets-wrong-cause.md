# A compressed export is refused as damaged

State: fixed. Harm: false refusal.

- **Found by:** an independent, model-run test of the fixes for hosts.
- **Symptom:** After `gzip south.csv`, a manifest with `sha256` or `files` got the intact file refused as truncated or unlisted.
- **Cause:** The manifest is now found under the uncompressed name, and describes the uncompressed file.
- **Fix:** The refusal says to write the manifest after the compression. Skipping those two fields would read the file without its check.
- **Cost:** None.
- **Test:** The last test of `tests/client/test_manifests.py` failed before the fix. The finder's script passes.
