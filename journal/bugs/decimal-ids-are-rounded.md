# Decimal ids are rounded beside a part with floating-point ids

State: fixed. Harm: wrong answer.

- **Found by:** a model-run test of this release's fixes.
- **Symptom:** 100 distinct ids were saved as one value. Never released.
- **Cause:** The unification of id types promoted to float64, and that cast is unchecked.
- **Fix:** Types that contain a floating-point type must be equal.
- **Cost:** None.
- **Test:** `tests/client/test_exports.py::test_ids_are_never_converted_to_another_floating_point_type` failed before the fix and passes with it. The
  reproduction script and its control pass.
