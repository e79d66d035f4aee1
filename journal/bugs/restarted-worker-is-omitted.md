# Attempts omitted a restarted worker instead of isolated ones

State: fixed. Harm: hang or crash.

- **Found by:** seed 4 of `tests/simulation/test_engines.py::test_schedule_with_engines_keeps_promises`, after an unrelated change had shifted its schedule. A directed test of it showed the second cause.
- **Symptom:** The packets to at most S workers were dropped, and another worker restarted. The job made no progress for 120 s.
- **Cause:** The restarted worker seemed to have the most broken links, so every attempt omitted it and kept the isolated workers.
  1. It had no engine, so its peers reported it as missing for 60 s. Only a plan starts an engine, and an omitted worker gets none.
  2. The isolated workers' connections stayed open, except those to the restarted one. The scheduler ignored that they were silent.
- **Fix:** A link with a connection in lane 0 is broken if both ends report it as missing or silent, and not if only one does.
- **Cost:** A connection outside lane 0 that has closed at one end only is avoided once the other end finds it silent, after about 10 s, and no longer at once.
- **Test:** `tests/simulation/test_engines.py::test_restarted_worker_is_not_omitted_instead_of_isolated_ones` timed out before the fix, and passes. `tests/scheduling/test_broken_links.py` has the rule.
  It was not shown on processes, where the isolated workers' connections close after about 60 s.
