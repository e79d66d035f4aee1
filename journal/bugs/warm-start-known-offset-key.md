# The only holder of a warm start solves for a foreign row that the source withheld

State: fixed. Harm: leak.

- **Found by:** an independent, model-run test of the initial centers. It was a regression of [the shrinking](../shrunk-seed-points.md), and was never released.
- **Symptom:** In 7 of 12 warm starts, the holder estimated an absent holder's outlier within 0.7% of its distance from the mean.
- **Cause:** The offsets' key depended only on the new job's sample, which that holder knows. The shrunk center attracted its rows, so it could invert iteration 1 and subtract the offset.
- **Fix:** A warm start's key also depends on its seed points. A holder could still try each value of a discrete row, so with one holder each flagged center of a source with other holders is first [projected](../../docs/protocol.md#reseeding) onto the nearest of at most `2 k d` sampled rows. `C_0` then depends only on that row's index. With k = 2 and a center among 4,096 normal rows, that row is within a tenth of the center's distance from the mean in 15%, 2%, 1% and 0% of 300 trials for 1 to 4 features. Several holders who pool their rows [can still enumerate](offset-key-can-be-enumerated.md).
- **Rejected:** The nearest of all sampled rows, for which the finder estimated 99%, 97%, 54% and 7%. The others were not built. Discarding the centers ends clusters that a warm start promises to continue. The source's final sums are no secret with 0/1 features, because the released centers determine them. A source that started from a file has no sample whose key it could pass on.
- **Cost:** With the projection, the `reseed` task has 1,478 hops instead of 914, and a worker sends 20 MB instead of 14, counted for 150 workers, k = 64 and d = 32. On three data sets with 10 seeds each, it changed the inertia after 10 iterations by -1.3% to +0.7%.
- **Test:** `tests/privacy/test_offset_key.py`, whose first two tests fail without the fix. `tests/privacy/test_reseeding.py` audits the projection, and `tests/starts/test_reseeding.py` compares it with the reference.
