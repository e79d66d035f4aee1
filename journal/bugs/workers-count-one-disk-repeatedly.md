# Workers on one file system each reported all its free space

State: fixed. Harm: hang or crash.

- **Found by:** an independent, model-run test of the operator's tools.
- **Symptom:** An upload that could not fit was admitted, and its staged shares filled the disk, in 2 of 2 runs. Its validation was repeated without end.
- **Cause:** The disk check compared each worker's need with the whole file system's free space.
- **Fix:** A worker counts the data directories beside its own that are on the same device, and reports its part of the space. The number of workers at one address
  would have been simpler, but is wrong for a host with one volume per worker.
  An independent, model-run test found that the first version counted idle spares, which refused an upload that fitted, and that it blocked a worker's start on another's hung volume.
  Both are fixed, and that file has a test for each.
- **Cost:** The divisor is an estimate. It counts the initial members, also replaced ones, and no other worker's directory that is a link, a mount point or at an unrelated path.
- **Test:** `tests/cluster/test_shared_disk.py` failed before the fix. The finder's script passes on real processes.
