# More precision weakens a holder's own release size

State: fixed. Harm: leak.

- **Found by:** an independent, model-run test of privacy.
- **Symptom:** A profile with `minimum_release_size = 65536` accepted a job of 20 bits with that size, in which one row moves a center by up to 16 steps.
- **Cause:** The documents advised `2**precision_bits`, and the profile kept only the number.
- **Fix:** A size of at least 65,536, or a power of two from 256, [stands for](../release-margin.md#a-holders-own-size) the `2**precision_bits` of each job.
- **Cost:** A holder that meant such a size as a row count must choose a neighboring number.
- **Test:** `tests/privacy/test_two_jobs.py::test_holders_size_keeps_its_meaning_at_a_higher_precision`.
