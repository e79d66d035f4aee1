# With per-feature bounds, planning a job cost the coordinator 1 MiB per feature

State: fixed. Harm: hang or crash.

- **Found by:** an independent, model-run test of exactness.
- **Symptom:** Creating a job of 4,096 features took 4,178 MiB, and the coordinator's lease expired.
- **Cause:** A program generated each public constant to learn its shape. To predict a cost, the coordinator builds a validation of 65,536 blocks, whose limits are such a constant.
- **Fix:** The limits, and every array of one repeated value, declare their shape. The other constants do not grow with the rows of a batch.
- **Cost:** None.
- **Test:** `tests/lloyd/test_narrow_features.py::test_prediction_of_a_large_validation_allocates_no_limits` failed before the fix.
