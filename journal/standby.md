# Fewer bytes for the fault threshold

## Problem

A leader sent every step to all 149 followers and got a reply from each, but needs Q. With S = 23, which covers a site, that is 17% more than a quorum on every night without an outage.
Counted for the main job at S = 23, a row-pass had 4,134 B of replies, 7,507 B of dealings and 570 B of pads.

## Options

The figures are counts on paper, except in the last two rows.

| Option | Saving | Verdict |
|---|--:|---|
| Request replies from only a quorum | 3 to 5% | Dealings are the larger part. The chosen design includes it. |
| Leave followers out of a run for good | 6% | A lost site would then end every run in flight, and leader masks have spares for only S. |
| One F_p dealing per minimum instead of two | 11% | Not found. The second removes the mask, and folding it into the next round's mask needs four versions of that mask's bits. |
| A leader deals one-hot digits of its word | None | Two bits need more dealings than their gates save. |
| **Standby: keep the surplus followers' frames at the leader** | 6% | Chosen. |
| **Pack 22 elements of 61 bits into 21 words** | 2.1% | Chosen. Packing and unpacking take 0.29 ns per byte together, in NumPy. |

Both apply only to runs with leader masks, because only those jobs are known to be limited by their links.

## Standby

After five steps, a leader knows who replies. It keeps Q of those and 3% of the group, and puts the latest of the others on standby. Silent followers stay, since their seeds cost nothing.
So the margin follows the pauses without any message: with a site down or slow, or with S paused, nobody is on standby. To a follower, standby is a link that delays or loses frames, which the protocol already tolerates.

A blocked run sends its kept frames, and so costs at most what it did before. They take up to 240 MB per run, which the admission counts. The test for a blocked run needs no timeout of its own:
nothing has arrived between two polls, and the standby followers could complete the quorum. A merely slow step fails the second condition until nearly all replies are there.

These are **predictions** of `experiments.tournament_model --paused 15 --batch-limit 3`, for one pass of both groups at S = 23, with one seed and without the packing.

| Spare followers | kB per row | Seconds |
|---|--:|--:|
| No standby | 12.2 | 576 |
| **5** | 11.45 | 542 |
| 3 | 11.35 | 542 |

## A site down and long pauses

The model had predicted 880 s per pass for this case, of 680 allowed. Its timeline showed three causes.

| Cause | Evidence | Change |
|---|---|---|
| It modelled one group, and that seed stalled it in 10 of 30 periods, and the other in 4. | Freeing a batch's memory by run gave 873 s, and a batch fewer 902 s. | It now runs both groups on shared uplinks. |
| Pauses consumed the spare leaders, so a site that was lost later stopped a batch. | Some runs of the model never finished. | A busy group waits 40 s for a silent leader. Reserving only T spares repeated twice as many runs. |
| With S = 23, a site and 9 of the 15 paused workers leave a group without a quorum. That is 30% of the periods. | The uplinks were 0.67 to 0.76 full. The groups ended up to 330 s apart. | S covers a group's part of the paused workers in nine of ten draws, which gives 25. |

| Pass of both groups, predicted, in s | S = 23 | S = 25 |
|---|--:|--:|
| 15 of 300 paused for 5 s | 542 | 547 |
| A site down, and pauses of 30 s; T spares reserved | 784; 835 | 696; 637 |
| The same, with the wait of 40 s | | 668; 651 |
| A site lost after 100 s, and pauses of 30 s | 807; 747; 755 with T reserved | 629; 652 |

With the packing and the [earlier takeovers in a pass's tail](pass-tails.md), S = 25 gives 533 s, and 607 and 617 s with a site down and pauses of 30 s.

Standby is what makes S = 25 cheap: it costs 1% after the cutoff, and 3% more preparation. A pass without leader masks costs about 4% more. With nine sites the rule gives 27 instead of 25, which loses the rotation code; that case was not modelled.
The model has no copies of batches between the groups, which would narrow their gap of 30 to 60 s.
