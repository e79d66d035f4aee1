# Replacing workers with full disks left an upload without spare copies

State: fixed. Harm: lost data.

- **Found by:** a model-run review of this release's fixes. An independent, model-run test of the operator's tools confirmed it.
- **Symptom:** Three of six workers with full disks were replaced within 0.3 s. One lost disk, with S = 1, then destroyed an acknowledged upload.
- **Cause:** Only a worker without a write error waited for the repair of earlier spares. A full disk still has readable shares.
- **Fix:** Every responsive worker that can read its shares waits. One that cannot write does not wait for a spare that cannot write either, nor in a group
  without a quorum, because those repairs may need its replacement.
- **Cost:** Such replacements are one repair apart.
- **Test:** `tests/simulation/test_replacements.py::test_worker_with_a_full_disk_is_replaced_only_after_the_earlier_repair` failed before the fix, and passes.
  So does the reproduction script, on processes with full file systems.
