# Groups that had missed the end of a reconfiguration confirmed a deletion or a revocation

State: fixed. Harm: lost data.

- **Found by:** the developers of [the reconfiguration](../reconfiguration.md), who had accepted it.
- **Symptom:** With an empty store, and cut off from every current process, a coordinator and Q of each old group confirmed a change that the new groups never got.
- **Cause:** Those processes know the target groups, but only the old ones had to confirm.
- **Fix:** Under a configuration with a target, Q workers of each target group must store a deletion or a revocation too. If those groups are in effect, one of them makes the coordinator adopt the later configuration.
- **Cost:** While a change of the groups is unfinished and its new workers are down, these requests apply at once, but have an unknown outcome.
- **Test:** `tests/simulation/test_recovery_evidence.py::test_groups_that_missed_the_end_of_a_reconfiguration_confirm_no_removal` failed before the fix.
