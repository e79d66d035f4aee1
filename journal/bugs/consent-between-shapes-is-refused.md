# A client that was two changes of the groups behind refused its own consent

State: fixed. Harm: false refusal.

- **Found by:** an independent, model-run test of the fix that compares T with the saved configuration, as a lead from the code.
- **Symptom:** A machine had last used shape 0, its `cluster.toml` had the next shape with a lower T, and the cluster had a third. `cluster consent` succeeded, but the upload still asked for that command.
- **Cause:** The consent named the file's shape, and counted only under the saved shape or the served one.
- **Fix:** It counts under any shape from the saved one to the served one. One from before the saved shape still does not, so a client that has followed an increase of T needs a new consent.
- **Cost:** none.
- **Test:** `tests/reconfiguration/test_consent.py::test_consent_counts_under_a_shape_between_the_saved_and_the_served_one` failed before the fix, and passes. A script on real processes showed the same.
