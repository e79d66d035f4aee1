# Holders who know nearly the whole sample enumerate the remaining rows

State: partly fixed. Harm: leak.

- **Found by:** a search for other cases of [the known key](warm-start-known-offset-key.md). It was shown with the reference and the exact `C_0`, not from downloads.
- **Symptom:** A holder simulates the start for each of the 128 values of 7 flags, and only a small holder's one sampled row gives the job's `C_0`. That row need not be a seed point, so the perturbation introduced this.
- **Cause:** The offsets depend on every sampled value, and an upload gave only its proportional part of the sample, which can be one row.
- **Fix:** A small upload gives up to 64 rows, while that enlarges the sample by at most a sixteenth. The holder must then guess their sums by row and by feature at once.
- **Still open:** The other holders may have only a few rows in all, or nearly constant ones, and hundreds of small uploads lower the minimum. All holders of a warm start together can enumerate the source's withheld centers if these are few and discrete. So can one holder, if the source is its own warm start of seeding version 1 that kept a foreign row. `reference` must reproduce `C_0` from the rows and the public seed, so any key is a function of the rows, and can be tried with them. What remains is to ignore those rows, which makes k-means++ depend on the holders, or to use a secret that `reference` lacks. Both break a promise. Two attempts in the reference failed, so this remainder is given up. A key without the foreign row left 5 to 21 of its 128 values instead of 1, because the choices and cells depend on it too, and the holder then knows the offsets. A sample without an upload of 8 remote rows raised the inertia by 72% over 10 seeds.
- **Cost:** At most 2,048 more sampled rows, or 256 in a warm start. With 300,000 rows and ten uploads of about 65, the inertia changed by -1.7% and -0.5% on two data sets with 8 seeds each.
- **Test:** `tests/privacy/test_offset_key.py::test_sampled_row_of_a_small_upload_is_enumerated_only_without_a_minimum`. `tests/known_issues/test_offset_key.py` has two open cases.
