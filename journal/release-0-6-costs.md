# What the fixes of release 0.6.0 cost together

7e23089c is release 0.5.0, and 96fea26e has the fixes of lost data, wrong answers, leaks and leases. They ran alternately on 32 otherwise idle cores of an AMD EPYC, without a warm-up.
All six results matched centralized Lloyd.

```sh
coded-kmeans benchmark --workers 60 --group-size 60 --privacy-threshold 6 --fault-threshold 6 \
    --paused-workers 3 --pause-seconds 5 --rows 1500000 --holders 13 --seed 6101 --json
```

| Run | Commit | Upload, s | Seal to download, s | CPU, s | Waiting for the host's CPUs, s |
|---|---|--:|--:|--:|--:|
| 1 | 7e23089c | 28.7 | 47.5 | 1,680 | 462 |
| 2 | 96fea26e | 14.4 | 40.5 | 1,507 | 17 |
| 3 | 7e23089c | 12.7 | 37.7 | 1,391 | 3 |
| 4 | 96fea26e | 12.6 | 37.3 | 1,387 | 2 |
| 5 | 7e23089c | 12.5 | 38.2 | 1,420 | 2 |
| 6 | 96fea26e | 12.5 | 38.8 | 1,454 | 5 |

The medians from the seal to the download are 38.2 and 38.8 s, a difference within the runs' spread. The host disturbed run 1.
This job has no warm start, no sites and no failover. The bugs' own files have the costs in those cases.
