# Clusters whose centers the source withheld exchange their indexes

State: partly fixed. Harm: wrong answer.

- **Found by:** a model-run review of [the returning holder](returning-holder-reassigns-clusters.md), with the reference. It was never released.
- **Symptom:** With holders of 50,000 and 200 rows, 20 to 31 of 64 centers are withheld for a dominant holder. On three data sets of overlapping clusters, a warm start on the same rows then exchanged 10 to 27 indexes. Separated clusters kept theirs.
- **Cause:** Such a center was perturbed like a row, although it is a mean of about 800 rows, of which only one or two must be hidden.
- **Fix:** A center of at least 10 rows and the source's minimum sizes gets only an [offset](../../docs/protocol.md#reseeding) of up to 8 to 16 times the largest effect that the bounds allow one row, if that is below twice the usual offset. The same jobs then exchanged no index, nor did one of 8,100 rows on processes, instead of 5. A dominant holder's estimate of the foreign row has a deviation of 3 to 7 ranges in each feature.
  **Wrong guess** that the smaller of the two offsets is the better one: a widened cell's mean moves the center too, and a job of 8,100 rows on processes still exchanged 5 of 8 withheld clusters. With 8,000, 4,000 and 1,500 rows in 32 overlapping clusters, over three seeds, the factor 2 took 13, 28 and 29 exchanges to 0, 20 and 29. The factor 4 gave 0, 1 and 31, but up to 7 instead of 0 with separated clusters.
  Scaling the usual perturbation by `32 / count` was rejected by reasoning: beside zero rows the cell's radius is nearly 0, so one row of flags would show.
  **Left by that fix:** a cluster below the source's `minimum_release_size` is perturbed as before, because its holders have forbidden the disclosure of that mean. So is one with too few rows for the new offset: below about 128, if the bounds span 16 of its deviations. An only holder's centers are first [projected](warm-start-known-offset-key.md), and a prototype then exchanged 0 to 5 indexes instead of 13 to 26. Each of these movements hides rows, so none was removed.
  Seeding version 3 restarts withheld centers from [fallback centers](../fallback-centers.md) instead. Those cases then exchange fewer indexes each night, but large clusters with a dominant holder exchange more in the first two warm starts after k-means++. [The job file's page](../../docs/job-file.md#from-an-earlier-job) states that limit.
- **Cost:** A warm start's perturbation has 904 hops instead of 824, counted for 150 workers, k = 64 and d = 32. The smaller offsets [cancel](offsets-cancel-over-many-jobs.md) in the mean of many warm starts from one source too.
- **Test:** `tests/starts/test_reseeding.py::test_clusters_with_a_dominant_holder_keep_their_indexes_after_a_source_without_fallback_centers`, and `test_withheld_clusters_keep_their_indexes_later_in_a_chain`. `tests/privacy/test_seed_leaks.py::test_dominant_holder_cannot_subtract_its_rows_from_a_large_cluster` and `tests/privacy/test_perturbation.py` have negative controls.
