# `score` failed on unchanged files whose inodes were renumbered

State: fixed. Harm: false refusal.

- **Found by:** an independent, model-run test of this release's client fixes.
- **Symptom:** On a FUSE mount, `score` and `reference` reported changed files after a cache eviction. This was a regression within this release.
- **Cause:** A new inode number counted as a replacement.
- **Fix:** Any new identity now causes [a comparison of contents](../export-manifests.md#changing-files). The first fix counted a new inode only together with a new change time, and an independent test mixed two exports in 1 of 2 tries, after one `chmod` of both.
- **Cost:** One more read of each file.
- **Test:** `tests/client/test_file_versions.py`.
