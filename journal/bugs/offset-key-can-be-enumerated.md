# Holders who know nearly the whole sample enumerate the remaining rows

State: partly fixed. Harm: leak.

- **Found by:** a search for other cases of [the known key](warm-start-known-offset-key.md). It was shown with the reference and the exact `C_0`, not from downloads.
- **Symptom:** A holder simulates the start for each of the 128 values of 7 flags, and only a small holder's one sampled row gives the job's `C_0`. That row need not be a seed point, so the perturbation introduced this.
- **Cause:** The offsets depend on every sampled value, and an upload gave only its proportional part of the sample, which can be one row.
- **Fix:** A small upload gives up to 64 rows, while that enlarges the sample by at most a sixteenth. The holder must then guess their sums by row and by feature at once.
  In seeding version 3, uploads of fewer than 10 rows are not sampled, and [no withheld center affects a warm start](../fallback-centers.md).
- **Still open:** The unknown sampled rows may be nearly constant, all uploads may be tiny, and hundreds of small uploads lower the minimum. All holders of a warm start together can enumerate the withheld centers of a source of an earlier release. `reference` must reproduce `C_0` from the rows and the public seed, so any key is a function of the sampled rows, and can be tried with them. A key without the foreign row left 5 to 21 of its 128 values instead of 1, because the choices and cells depend on it too, and the holder then knows the offsets.
- **Cost:** At most 2,048 more sampled rows, or 256 in a warm start. With 300,000 rows and ten uploads of about 65, the inertia changed by -1.7% and -0.5% on two data sets with 8 seeds each. A sample without an upload of 8 remote rows raised the inertia by 52% and 72% on two data sets.
- **Test:** `tests/privacy/test_offset_key.py::test_sampled_row_of_a_small_upload_is_enumerated_only_without_a_minimum`. `test_few_foreign_rows_are_enumerated_only_if_they_are_sampled` and `tests/privacy/test_fallback.py::test_start_does_not_depend_on_a_withheld_center` fail in version 2. `tests/known_issues/test_offset_key.py` has the open cases.
