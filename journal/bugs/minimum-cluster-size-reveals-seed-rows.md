# A holder's labels determine rows that `minimum_cluster_size` keeps as centers

State: fixed. Harm: leak.

- **Found by:** an independent, model-run test of privacy.
- **Symptom:** A fit of the withheld centers to one holder's labels gave two foreign rows, to about 1% of a deviation.
- **Cause:** A cluster below `minimum_cluster_size` keeps its initial center, which was a row, and the delivered labels are those under that center.
- **Fix:** No initial center is a row any more; see [perturbed-start.md](../perturbed-start.md).
- **Cost:** That of seeding version 2.
- **Test:** `tests/privacy/test_seed_leaks.py::test_labels_under_centers_that_minimum_cluster_size_keeps` recovers rows in version 1, and none in version 2. The reproduction script and its control pass.
