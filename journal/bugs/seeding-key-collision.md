# k-means++ depends on the holders' names if two sort keys collide

State: fixed. Harm: wrong answer.

- **Found by:** an independent, model-run test of exactness.
- **Symptom:** Two constructed uploads gave other centers when their holders were swapped.
- **Cause:** Equally long uploads were sorted by one public linear form of their samples, and equal keys kept the order of the names.
- **Fix:** Seeding version 2 sorts the samples lexicographically. On shares, each pair's first difference is found by zero tests of linear forms that are drawn per attempt, so no input can be built to collide. More public keys would only make the construction harder, and comparing all values of all pairs is too large.
- **Cost:** Only with equally long uploads: 364 hops for 40 of them at the consortium's size, instead of about 75, counted from the programs.
- **Test:** `tests/starts/test_programs.py::test_uploads_with_equal_linear_keys_depend_on_their_order_only_in_version_1` shows both versions on shares, and `test_uploads_are_sorted_by_their_first_difference` the search. The reproduction script and its control pass.
