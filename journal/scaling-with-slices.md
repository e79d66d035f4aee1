# Four groups against one

## Problem

1,000 workers of release 0.1.0, four to a machine, had 0.73 of one group's rate per worker. The target is 0.9, and the cause was unknown.

## The runs

**1,000 workers were not run.** Starting their machines and copying the program was estimated at 270 core-hours, and 262 remained.
Commit 025ad2f ran four groups of 166 instead, on 664 one-core machines with 2,048 MiB, OpenSSL 3.0, three etcd members and two coordinators. Then the other machines were
removed, and group 0 ran alone. Each job had 8 million rows per group, one iteration, T = S = 15, and no pauses or masks. Each ran once, and all labels and centers matched.
Plain TCP ran in all groups at once, just before each job.

| | Four groups | Group 0 alone | Ratio of rates per worker |
|---|--:|--:|--:|
| Row-passes/s per worker, from the seal | 475 | 572 | **0.83** |
| Both passes of group 0, s | 115.6; 72.7 | 95.7; 63.2 | 0.84 |
| Of the other groups, s | 100 to 102; 62 to 65 | | 0.96 to 0.98 |
| Plain TCP, mean MB/s | 68 | 87 | **0.78** |
| Of group 0 | 56 | 87 | 0.65 |
| From the end of the pass to the next, s | 14.5 | 9.4 | |
| Core-µs per row in both passes | 646; 388 | 621; 385 | |
| Upload and validation, s | 173 | 83 | 0.48 |
| Busier coordinator's cores in the first pass, mean; peak | 0.53; 0.86 | 0.34; 0.73 | |
| `plan` for both passes, recorded before the job | -22%; +7% | -12%; +14% | |

## Conclusions

- The target is missed. Plain TCP lost more than the job did, and most in the slowest group, while bytes and CPU time per row stayed the same.
  So the passes' loss appears to be the machines'. The workers sent only 0.3 to 0.4 of plain TCP's 10th percentile, so this does not exclude a smaller loss in our code.
- Sending the centers to the other groups took 2 s of the 35 s difference. That part is ours.
- The upload scaled much worse. The same 40 holders had four times the rows, and both coordinators peaked above 0.9 core. I did not separate those causes.
- `plan` missed its 15% in the first pass of four groups. It uses one link rate for all groups, and was not calibrated for one core.
