# `report --previous` denied a change of rates that it had not compared

State: fixed. Harm: wrong answer.

- **Found by:** an independent, model-run test of the holders' commands.
- **Symptom:** With a previous download that was not final, it printed that no cluster had a newly elevated rate.
- **Cause:** The sentence ignored whether both results had statistics.
- **Fix:** It names the outcomes that cannot be compared.
- **Cost:** none.
- **Test:** `tests/outcomes/test_changes.py::test_text_denies_no_change_of_rates_that_were_not_compared`. The reproduction script fails before the fix and passes with it.
