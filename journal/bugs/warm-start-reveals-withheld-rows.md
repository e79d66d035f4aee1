# A warm start reveals reseeded rows, and withheld centers of its source that are rows

State: fixed. Harm: leak.

- **Found by:** a code review after the two leaks of k-means++, and then reproduced with the reference.
- **Symptom:** A holder with many rows near such a center fits it from its labels.
- **Cause:** A reseeded center was a row, and so is the source's center of a one-row cluster. Both were only flagged.
- **Fix:** A warm start perturbs every flagged center, also from a source without counts; see [perturbed-start.md](../perturbed-start.md). Perturbing only the centers of small source clusters would miss a row that `minimum_cluster_size` has kept.
- **Cost:** 768 more hops and 29 MB per worker at the consortium's size, counted from the program. A withheld center keeps its index, but moves. With a new holder or a higher `minimum_release_size`, all centers did, which was [a bug](returning-holder-reassigns-clusters.md).
- **Test:** `tests/privacy/test_seed_leaks.py::test_labels_under_a_withheld_center_of_a_warm_start` recovers the row of either origin in version 1, and not in version 2. There is no reproduction script.
