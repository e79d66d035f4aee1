# An outcome's name became a spreadsheet formula

State: fixed. Harm: wrong answer.

- **Found by:** an independent, model-run test of the reports and scores.
- **Symptom:** The name `+30d_overdue` began four header cells of `cluster_statistics.csv`.
- **Cause:** Names were written unchanged.
- **Fix:** An apostrophe precedes such a sign, also after a semicolon, which other locales take for the delimiter. Refusing the names was rejected, because retained jobs have them. The only other CSV output, `convergence.csv`, has no user's text. No spreadsheet was run.
- **Cost:** Such a column's name in the file differs from that in Python.
- **Test:** `tests/outcomes/test_client.py::test_no_cell_of_the_statistics_is_a_formula`; seen to fail before the fix and to pass with it. The reproduction script passes.
