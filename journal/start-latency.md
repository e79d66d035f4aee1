# The hops of the start

## Problem

At ten emulated sites, k-means++ took 5 minutes with a round trip of 30 ms, and 11 with 80 ms. The slope is about 225 one-way trips per round.
The programs declared only 102 for that group. The rest was four trips to the arbiter per exchange, which `Cost.hop_count` omits, and the store's round trips between tasks.
The target was half the time, also for a warm start, with the same bits.

A round has three comparisons in sequence. With T = 15, each took 46 trips: 7 for the exchange to binary with its agreements and its check, 24 for the adders, and 15 for the way back to F_p.
Only the sign depends on the data. Its floor is 6 AND levels of 2 hops, because a comparison of 55 bits has degree above 32, and one opening before and one after them.

## Options

Only the last was built. The other figures are counts on paper.

| Option | Assessment |
|---|---|
| Reshare in one hop, by broadcast | It halves every hop, but sends about 60 times the bytes with 150 workers. |
| Draw the next round's trials for all 12 possible winners | It removes one comparison of three, and makes another 12 times as large. |
| Run the rounds as a slice, whose leader translates an opened value | One leader would send about 200 MB per round, and its pause would repeat the task. |
| Run independent operations concurrently | A round has almost none, and steps, agreements and late workers all assume one order. |
| Preassign the owners | It saves 4 trips of 46. |
| Compute all masks at the task's start, and open masked values to everyone | Chosen. 16 hops per comparison, and 34 per task. |

A king sees only combinations of stripes, so it cannot translate a value into bits as an owner does. Every worker therefore receives all slots, and computes its own share of the bits. That is L times the bytes of a reshare.
The pads stay in the first hop. So the opening can take the last AND level's products directly, and a value mask needs only degree D.

Pads are taken in the order of their reservation, so the masks cannot be inserted after the program is built. A first build on a copy counts them.

## Counts

Per worker, for 64 clusters and 32 features. Trips include the agreements of exchanges, but not each task's deal and result.

| Group | Task | Trips before | After | MB before | After |
|---|---|--:|--:|--:|--:|
| 150, T = S = 15, 32,768 rows | 64 rounds | 10,512 | 4,800 | 563 | 1,332 |
| | Perturbation | 912 | 505 | 102 | 133 |
| The same, 4,096 rows | Reseeding | 1,136 | 512 | 14 | 26 |
| | Perturbation of a warm start | 1,018 | 520 | 41 | 83 |
| 20, T = S = 2, 10,000 rows | 64 rounds | 8,112 | 4,704 | 656 | 1,360 |

Masks alone left the two perturbations at 639 and 634 trips. The rest of their gain is a division that finds two bits per step.

**Wrong guess:** that masks would add a third to the bytes. They double them. With 150 workers, the openings are 67 MB of a task's 166. The adders grow from 38 to 52 MB, because a mask needs all its bits, at the width of the widest comparison.
Ripple adders would save 31 MB per task for 92 hops, which is below the price of a hop. Below about 15 MB/s per worker at 30 ms, masks lose time. Tasks do not know the bandwidth, so only memory turns them off.

## What failed

A control of the rank tests found no leak when two conversions shared a mask. The test sorts messages into fields by their last byte, and a king's last byte was the colluder's own constant pad. So it had dropped the openings, and the
test without the defect proved nothing either. It now selects them by stage.

## Left

Groups with E = 0 keep the direct conversions, because nothing would check a king. The sort of equally long uploads keeps them too. The products that select the winner take 8 hops per round, which a one-hot mask would make 4.
