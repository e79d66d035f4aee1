# Promises and fault tests of release 0.4.0, compared with 0.3.0

A model-run review found five promises worded more weakly than at 94723cb. A second one compared them, by reading c3c2588, with the fixes that were required.

| Promise | Difference | Verdict |
|---|---|---|
| R27: a warm start copies all centers | The copy is unchanged, but a withheld center is perturbed after the seal. | Required: no starting center may determine a row. `test_labels_under_a_withheld_center_of_a_warm_start` recovers one without the perturbation. |
| R30: all but four empty centers are kept | Withheld centers keep their indexes, but move. | Required for the same reason. **Not shown to be required:** a new holder flags, and so perturbs, even the centers that the source released. That is unchanged. It needs a second flag for each center, in the reference too. |
| F18: when shares are deleted | A pass's sums, counts and partial results are deleted after its update. The text now names masks. | Required: obsolete totals filled the disks. 0.3.0 also deleted masks, and said so elsewhere. |
| C15, C16: status 3 for a closed job without these rows | A failed job gives status 1. | Required: [status 3 kept holders out of the replacement job](bugs.md), and C18 already promised status 1 for a failed job. |

## Five points on which the documents of 0.3.0 disagreed

A keyword search of the documents found no contradiction. Only the last point was also compared with the code.

- A complete upload is kept while its shares may exist. A lost one is refused after 10 minutes.
- Groups without surplus answers compute everything twice. Repairs of an earlier release's shares are a known issue.
- With S > T the memory budget is tested, but a resumed worker's backlog reserves nothing.
- Row shares are deleted on success, withdrawal, deletion or retention.
- The window starts at the seal.

## Fault tests

| Test | Finding | Change |
|---|---|---|
| Clocks that are ahead | The skew began with the first attempt, after the seal. It could pass only the retention period, so 60 s and a day missed the planted bug. Four seeds never reached an attempt. | Those skews now begin at the creation, and detect it. The four seeds get a later cutoff for the late skew, and every run asserts the injection. |
| Sweep without surplus answers | It had no faulty dealer. | It runs with and without one. Without the checks, both jobs accept the inconsistent rows. |
| Thresholds on centers | Its one hit is not pure chance. The seed row is among 168 rows of another cluster, whose exact mean yields it, and does not without that row. | The bound is 0 in the other 11 combinations of data set and iteration. |
| Paused SQLite writer | It had no time bound. | The blocked call and the takeover each get 2 s, with a busy timeout of 1.1 s. Production's is 10 s. |

## Adapted reproduction scripts

No copy changes its verdict. Each ran once on 94723cb and once on c3c2588.

| Script | Change of the set-up | 94723cb | c3c2588 and its control |
|---|---|---|---|
| `returned_disk_ignored` | Removes 4 volumes, because 3 shares now suffice for a repair. | Fails | Pass |
| `complete_upload_expires` | Accepts an unknown outcome of the seal without a quorum, and requires a closed job afterwards. | Fails | Pass |
