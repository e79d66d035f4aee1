# The disk check omitted the sample of k-means++

State: fixed. Harm: hang or crash.

- **Found by:** an independent, model-run test of the core.
- **Symptom:** On nearly full disks every upload was acknowledged. The disks then filled during the sampling, and the job stayed paused.
- **Cause:** The check counted only the rows and the results of the passes.
- **Fix:** In group 0 it also counts the extracted, the sorted and the packed sample, and the state of every task of k-means++ or of a reseeding.
- **Cost:** The count is an estimate, which the test bounds by twice the stored bytes. Tasks that shrink under rolling restarts store more states than it counts.
- **Test:** Both cases of `tests/simulation/test_start_disk.py` failed before the fix.
