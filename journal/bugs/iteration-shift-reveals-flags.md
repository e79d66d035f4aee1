# Two iterations, or two jobs with the advised size, reveal a row's 0/1 features

State: fixed. Harm: leak.

- **Found by:** an independent, model-run test of privacy.
- **Symptom:** With clusters of 68,000 rows and default settings, two iterations gave 23 of the 24 flags of a foreign row that changed its cluster. With `minimum_release_size = 65536`, two nights gave an added row.
- **Cause:** The release rule took a shift of less than one step for invisible. A rounded center shows it with a probability of the shift's size.
- **Fix:** That size has a [margin](../release-margin.md) of 64, in earlier iterations and for a `minimum_release_size` of at least `2**precision_bits`. Below it, a final center is tested for a dominant holder.
- **Cost:** At 16 bits, clusters of 65,536 to 4,194,303 rows lose their earlier centers, and with that `minimum_release_size` their final ones.
- **Test:** `tests/privacy/test_release_margin.py`, and on shares `tests/lloyd/test_release.py`.
