# A compressed file that is truncated between frames is read

State: partly fixed. Harm: wrong answer.

- **Found by:** an independent, model-run test of the readers and the holder's client.
- **Symptom:** A `pzstd` file that ended after the 12-byte header of its second frame was saved with 100 of its 200 rows.
- **Cause:** That header is a complete skippable frame, and no frame says whether another follows.
- **Fix:** A file that ends in that header is refused. One that ends exactly after a frame and a line has the bytes of a complete, shorter export, as has a plain CSV file that is truncated after a line. No reader can tell those apart.
  A [manifest](../export-manifests.md) decides it. Without one, it is a documented limit.
- **Cost:** One read of 8 bytes.
- **Test:** `tests/client/test_exports.py::test_pzstd_file_that_ends_in_the_header_of_a_frame_is_refused` failed before the fix, and passes. The case passes on processes. `tests/client/test_manifests.py::test_compressed_file_that_is_truncated_between_frames_is_refused` covers the rest with a manifest.
