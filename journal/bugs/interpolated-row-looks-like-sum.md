# An interpolated record after rows of zeros was refused as a sum

State: fixed. Harm: false refusal.

- **Found by:** generated files, while another CSV bug was fixed. It was never released.
- **Symptom:** 1 of 350 files of linearly interpolated rows was refused.
- **Cause:** After zeros, the rows a, 2 a and 3 a end in the sum of an inner section, in every feature at once.
- **Fix:** The sum of fewer than 10 nonzero inner rows is no evidence if it is a multiple of each of them in every feature.
- **Cost:** A subtotal of such proportional rows is read.
- **Test:** `tests/client/test_csv_summaries.py::test_record_that_matches_an_inner_section_is_read` failed in 1 of 4 cases before the fix, and passes. It was not rerun on a cluster.
