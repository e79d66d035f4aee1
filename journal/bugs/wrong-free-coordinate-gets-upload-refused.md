# With E = 0, a worker that repeated a wrong dealing got a valid upload refused

State: fixed. Harm: lost data.

- **Found by:** a model-run audit of the changed tests.
- **Symptom:** In a group of 4, one flipped bit in a dealt seed gave the verdict that a value was out of range, and a second such attempt refused the upload.
  The corruption test of a validation passed only by its seed, and failed for 9 of 60.
- **Cause:** A conversion to binary dealt its free coordinates at the product degree, which Q answers determine without a syndrome. One wrong share therefore changed a pivot.
  Other tasks compute twice and compare. A validation cannot, because the conversion of an invalid value depends on its coordinates.
- **Fix:** With E = 0, the free coordinates have the degree of the converted values. A validation converts only values of degree D, so each owner now checks its pivot.
  A checksum of each dealt message was rejected: it misses a wrong expansion of the seed.
- **Cost:** In those groups, a dealer sends D more workers their shares of a free coordinate in place of a seed.
- **Test:** In `tests/corruption/test_without_surplus.py`, the tests of 60 seeds and of the first dealer's messages failed before the fix. So did
  `tests/simulation/test_upload_verdicts.py::test_worker_that_keeps_dealing_a_wrong_free_coordinate_does_not_get_an_upload_refused`.
  `tests/privacy/test_openings.py` has the rank test, whose control converts values of a higher degree.
