# Admission by predicted bytes

## Problem

Admission counted batches: 2.5 full ones and one more, where stored masks counted as 0.6. Preparations and validations had rules of their own.
By the programs' own estimates, that exceeded the budget in four ways:

- At n = 24 and 5,120 MiB the ratio is 0.88, and five batches with masks need 5,145 MiB.
- A retry computes its masks, and was not admitted again. At n = 150 and 12,288 MiB, five failed batches would restart with 12,425 MiB.
- Preparations filled the whole budget without their spare epochs.
- No second spare epoch was counted.

## Estimates against measurements

One batch of 31.5 million rows at n = 150, in MiB, at commit 4c11ff4. `benchmarks/local_work.py` advances all 120 runs together, which is the worst case for their shares.

| Attempt | Fixed | Per run | Epoch | Measured live peak | Runs for half of the slices | Runs for all |
|---|--:|--:|--:|--:|--:|--:|
| With stored masks | 1,078 | 8.9 | 328 | 1,860 | 1,612 | 2,146 |
| Without | 1,873 | 10.2 | 847 | 3,022 | 2,485 | 3,097 |
| Without, after the [direct conversion](direct-conversion.md) | 1,762 | 9.9 | 736 | 2,502 | 2,356 | 2,950 |
| Preparation | 1,573 | 10.2 | 518 | 2,095 | 2,185 | 2,797 |

The sizing's estimate, with half of the runs, is up to 18% too low. Admission therefore counts a run for every unfinished slice. Batch sizes are unchanged.
Three concurrent batches with the direct conversion (`--batches 3`) reached a resident size of 7,672 MiB, and reserve 8,850.

## Options

All counts are predicted, for n = 150 and 12,288 MiB.

| Option | Result |
|---|---|
| Reserve both spare epochs for every attempt | Without masks, a third batch fits only when the other two have no run left. |
| One per attempt, and one more per group (built first) | Four new batches with masks fit. Without masks a fourth never does, and a model of the schedule then leaves the links at 135 of 190 MB/s. I had expected the first spare epoch to be common, from 1.27 runs per slice in a measured pass, but most of those were false takeovers. |
| Two per group, and a spare epoch opens only if it fits (chosen) | Five new batches with masks fit, and up to eight as their slices finish. Without masks the fourth starts when about 150 runs remain. A takeover may wait for memory; its attempt does not time out while another advances. |
| Count a finished attempt until its slowest member has finished | A wiped worker would keep the next batch out for a quarter of a batch's time. |
| End such an attempt after 2 s if its memory is needed (chosen) | That member's outputs are repaired. A finished preparation is never ended for this, because masks are not repaired. |

Each kind had one slot whatever the others held, so that none starved. A first-come queue for memory now does that within the budget.

## Not counted

Small updates, [transfers](bugs/admission-omits-memory.md), repairs and k-means++ must fit the reserve. A takeover's run counts once it has started, but does not wait for memory.
While an epoch's tables are built, its messages exist too. In the other direction, a batch's rows are counted twice.
With S > T, a resumed worker may receive dealings faster than it applies them.
