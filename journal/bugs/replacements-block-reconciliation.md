# After S + 1 replacements, a lost store was never recovered

State: fixed. Harm: lost data.

- **Found by:** independent, model-run tests of the core and of the operator's tools.
- **Symptom:** Every request waited for reports of replaced workers, although all members were healthy. This was a regression within
  this release.
- **Cause:** A reconciliation waited for Q reports under the store's placement before it read the workers' later one.
- **Fix:** Q reports under a later, reported placement also start it. Jobs are still merged only with Q reports under the merged
  placement.
- **Cost:** One read of each such placement.
- **Test:** `tests/simulation/test_absent_workers.py::test_recovery_needs_only_a_quorum_of_the_latest_placement` failed before the fix,
  and passes. The three variants of the reproduction script and its control pass.
