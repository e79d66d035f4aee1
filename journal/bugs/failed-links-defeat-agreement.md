# S broken links stopped a job

State: fixed. Harm: hang or crash.

- **Found by:** an independent, model-run test of the core.
- **Symptom:** With 4 of the 105 links of a group of 15 broken and S = 4, a job of 4 s committed at most one iteration in 240 s.
- **Cause:** The greedy agreement takes both ends of a link as dealers, which loses both as holders. A retry repeated the same plan.
- **Fix:** After a stall, attempts omit one end of each link that the heartbeats show as missing, within the quorum margin. See
  [faulty-disks.md](../faulty-disks.md).
- **Cost:** Attempts still stall until TCP closes such connections. The job succeeded after 79 s, in one run.
- **Test:** `tests/simulation/test_disk_faults.py::test_s_broken_links_stall_only_the_first_attempts`. Seen to fail without the fix, and to
  pass with it. With 9 workers and 2 links it also passed without the fix, so it has 12 and 3. The reproduction script passes.
