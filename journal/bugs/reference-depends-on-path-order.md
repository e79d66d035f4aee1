# `reference` depended on the order of more than 128 equally long paths

State: fixed. Harm: wrong answer.

- **Found by:** an independent, model-run test of the seeding against its document.
- **Symptom:** With 129 uploads of two rows, the paths in reverse order gave other centers than the cluster, with status 0.
- **Cause:** The service orders so many samples by holder and upload name. `reference` and `simulate` kept the order of their arguments.
- **Fix:** Both sort their paths by holder and default upload name. For an upload with another name, the path needs that name.
- **Cost:** None.
- **Test:** `tests/cli/test_reference_holders.py::test_more_than_128_equally_long_uploads_are_ordered_by_holder_and_name` failed before the fix, and passes. So does the finder's script, on a cluster.
