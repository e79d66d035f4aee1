# Manifests of partitions disabled that of the whole export

State: fixed. Harm: lost data.

- **Found by:** an independent, model-run test of the holders' commands.
- **Symptom:** `participate` saved an export without a partition, with status 0: if one of two paths was empty, or if the input was a symbolic link below the export's manifest.
- **Cause:** A subset counted as having its own count if a nearer manifest covered the files that remained. Above a link, any separate manifests sufficed.
- **Fix:** One rule for both: a single nearer manifest must enclose every input path and link within the export. Those do not vanish with their files.
- **Cost:** Links to several partitions with separate manifests need a common count, as their paths do.
- **Test:** `tests/client/test_manifests.py::test_manifest_of_one_path_is_no_count_of_an_empty_second_path` and `test_manifests_of_partitions_are_no_count_of_the_link_above_them`; seen to fail before the fix and to pass with it. Both reproduction scripts pass.
