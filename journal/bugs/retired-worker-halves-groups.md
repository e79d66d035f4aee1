# Retiring one worker left one group of two

State: fixed. Harm: wrong answer.

- **Found by:** an independent, model-run test of large clusters.
- **Symptom:** Without one of 40 workers, 2 groups of 20 became one group and 19 spares. Without one of ten operators, the change was refused.
- **Cause:** The size was kept if the workers filled one group, and the limit of T workers per operator was not considered.
- **Fix:** The size and the count stay only if the eligible workers fill all groups. Otherwise the rules of `cluster init` choose both.
- **Cost:** None.
- **Test:** `tests/reconfiguration/test_plan.py::test_groups_are_those_of_init_if_the_workers_do_not_fill_the_present_ones`.
