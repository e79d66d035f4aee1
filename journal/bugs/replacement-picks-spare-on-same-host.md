# `replace-worker` preferred the spare on the host that was being replaced

State: fixed. Harm: wrong answer.

- **Found by:** an independent, model-run test of the operators' procedures.
- **Symptom:** The untrusted host received the position's shares again, and its revocation left the group one worker short. Nothing said when no spare could join a group.
- **Cause:** The replaced worker's site had the fewest other members, so its spare ranked first.
- **Fix:** A spare on that host is not used, unless all workers have one host. Neither is one that was excluded as a member of earlier groups. `cluster init` and `cluster reconfigure` warn if the operator of every spare has T members in a group, and the refusals name the alternative.
- **Cost:** A host's spare can no longer replace another of its workers. The warning does not count former members.
- **Test:** `tests/reconfiguration/test_plan.py::test_spare_on_the_host_of_the_replaced_worker_is_not_used`, and the test after it.
