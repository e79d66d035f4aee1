# `score` failed on unchanged files whose inodes were renumbered

State: partly fixed. Harm: false refusal.

- **Found by:** an independent, model-run test of this release's client fixes.
- **Symptom:** On a FUSE mount, `score` and `reference` reported changed files after a cache eviction. This was a regression within this release.
- **Cause:** A new inode number counted as a replacement.
- **Fix:** It counts only together with a new change time.
- **Cost:** A copy with the same size, modification time and change time is not noticed.
- **Test:** `tests/client/test_file_versions.py` failed before the fix, and passes.
  An independent test reached that cost in 1 of 2 tries, after one `chmod` of two exports with equal sizes and modification times. `tests/known_issues/test_changing_exports.py` has an expected failure.
