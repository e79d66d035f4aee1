# Passes as independent slices

## Problem

In lockstep, a resumed worker must replay what it missed ([catching-up.md](catching-up.md)), and a pass with masks used under a third
of the link under pauses. With slices, each worker leads its own rows and gives absent workers their shares as seeds. A prototype
with only the gates, on 100 machines, did this much useful work in MB/s per worker:

| Prototype | No pauses | 6 paused | 10 paused |
|---|---|---|---|
| Slices | 304 | 268 | 226 |
| Lockstep with masks | 143 | 96 | 56 |
| Lockstep without masks | 205 | 153 | |

## Result of the first version

**This file describes commit bd60c87. [full-size-slices.md](full-size-slices.md) has the later measurements and the state of each target.** In between came
[direct-conversion.md](direct-conversion.md), [slice-scheduling.md](slice-scheduling.md), [early-batches.md](early-batches.md), [leader-work.md](leader-work.md),
[follower-work.md](follower-work.md), [slice-frames.md](slice-frames.md) and [update-slice.md](update-slice.md).

The first version was exact, but not faster. With stored masks it equaled 27bf4e7, with 2.4 times its memory budget. Without
stored masks it was slower. Only the preparation gained.

Commit bd60c87, 150 four-core machines, T = S = 15, 12,288 MiB, 100 million rows from 40 holders, one run. Plain TCP gave 154, 225 and
271 MB/s (minimum, 10th percentile, median). All 400 million labels and 256 centers matched. A new set of workers pauses every 5 s.

| Phase | Paused | s | Rows/s | MB/s | kB/row | Core-µs/row | s under half the link | Peak MiB |
|---|--:|--:|--:|--:|--:|--:|--:|--:|
| Upload and validation, beside 0.62 passes of preparation | 0 | 165 | 605,000 | 111 | 27.6 | 290 | 75 | 8,163 |
| Preparation of 2.45 passes | 8 | 333 | 735,000 | 140 | 28.6 | 200 | 62 | 9,864 |
| Pass with masks | 0 | 85.7 | 1,167,000 | 118 | 15.2 | 122 | 38 | 9,830 |
| Pass with masks | 8 | 109.8 | 911,000 | 94 | 15.5 | 130 | 77 | 9,824 |
| Pass with masks | 15 | 168.4 | 594,000 | 68 | 17.2 | 148 | 146 | 9,824 |
| Pass without masks | 8 | 299.8 | 334,000 | 97 | 43.5 | 356 | 196 | 11,265 |
| Last pass, without masks or sums | 0 | 202.0 | 495,000 | 134 | 40.6 | 308 | 49 | 10,800 |

![Traffic, cores and memory per worker](slices-traffic.png)

27bf4e7 then ran the same schedule on the same machines, with its default 5,120 MiB. A machine failed during its third pass, which left
134 of the 135 required workers, and the run was stopped. **Its results are therefore unverified, and there is no same-machine baseline
for 15 paused workers or for passes without masks.**

| Interval | 27bf4e7 | Slices | Ratio of rates |
|---|--:|--:|--:|
| Upload, validation and masks for three passes | about 660 s | 498 s | 1.3 |
| Pass with masks, update, and pass with masks and 8 paused (coordinator's log) | 200 s | 202 s | 0.99 |
| Rows/s without masks, 8 paused; lockstep from an earlier run on other machines | 492,000 | 334,000 | 0.68 |

| Target | Measured |
|---|---|
| With masks 1.6, 2 and 3 times; without 1.2, 1.5 and 2 times | Missed where compared, above |
| 0.85 and 0.7 of the rate without pauses, with 8 and 15 paused | Missed: 0.78 and 0.51 |
| At most 10 s per iteration under half the link | Missed: 38 s and the update's 6.5 s, without pauses |
| At most 15 kB per row-pass | Missed: 15.2 |
| Preparation 1.5 times as fast under pauses | Not shown: 1.3 with the upload |
| 95% of the masks used | Met: 3.00 of 3.07 passes |
| Memory within the budget | Met in this run; [fault-testing.md](fault-testing.md) has predicted exceptions |
| 1 s and 30 s pauses, 15 killed, slow links, 30 ms round trip, validation alone, k-means++, 5,120 MiB | Not measured on separate machines |
| One machine | Missed: [slices-on-one-machine.md](slices-on-one-machine.md) |

Later commits add digests of combined pads and one hop per batch. Their cost is not measured.

## Design decisions of the first version

- An *epoch* is one group-wide deal that gives each worker pads for exactly one run. A batch has 0.8 n slices, so that the remaining
  workers can take over without another deal. The coordinator assigns runs and selects one per slice.
- A pass without stored masks computed its masks in the slice, so there was one pass program. That cost a predicted 38 kB per row
  instead of lockstep's 33.9. The [direct conversion](direct-conversion.md) has replaced it.
- The update, k-means++, transfers and repair stayed in lockstep. So did a prologue for the widest scores and for compact masks.
  The update's adders and division have since become [one slice](update-slice.md).
- Replay order, the backlog limit and admission by traffic are deleted. Deferred first hops and spare kings are in
  `experiments/deferred_first_hops.patch`.

## Trials, in order

Each line is one run, and each machine count is another set of machines. Differences under about 10% are noise.

| Setting | Change | Result |
|---|---|---|
| 48 local workers | First version | 27,900 row-passes/s against lockstep's 55,000; 472 against 230 core-µs |
| 40 machines, T = 4 | | With masks 138 to 154 MB/s, and 0.75 to 0.85 of that rate with 2 paused. Preparation 243 MB/s, on links of 312. |
| 150 machines, 316 blocks per slice | | Preparation 110 MB/s, 600 to 700 ms per step. Up to 235 runs for 120 slices, and the coordinator at 85% of a core. |
| | Takeovers wait for `FINISHED_FRACTION`; fewer coordinator ticks | The repeated runs ended. Kept. |
| | Followers in threads | Preparation still 110 MB/s, pass with masks 65 MB/s. Reverted. |
| 50 machines, T = 5, 6 million rows, pass with masks | 27bf4e7 | 16.1 s. Its preparation sent 179 MB/s, and that of slices 121 to 141. |
| | Followers in threads | 25.1 s, in a first pass |
| | Followers on the event loop | 15.9 s. Kept. |
| | Also direct sends and no garbage collection | 16.4 s |
| | One pool thread; arrival order | 19.3 s; 18.0 s |
| | Four runs per leader | 15.0 s |
| | `StepOrder`, which skips obsolete steps | 15.8 s: no gain without pauses |
| | With it: leader in a thread; four runs; window 1 | 17.3 s; 17.2 s; 17.0 s |
| | With it: slices twice as large | 15.6 s, and 118 instead of 145 core-µs per row. Kept. |
| 150 machines, 11 GiB, 120 million rows | Event loop, 1,264 blocks per slice | Pass with masks 101 s, 120 MB/s |
| One worker's batch, locally | Cheaper digest checks in the leader | 1.7 to 1.15 s |
| | Pads of several leaders in one product; aligned rows | No gain |

## Where the time went

The link's roofline for 15.2 kB per row is 2.2 million rows/s at 225 MB/s. The pass with masks reaches 0.53 of it.

- **The ends of a pass.** The middle sends about 180 MB/s, or 0.8 of the link. The prologue and the deal take the first 10 s, and the
  slices of a batch end between 48 and 72 s. A pass of 100 million rows is little more than one wave of slices, so nothing fills that tail.
- **Long runs.** A run takes 40 to 60 s with masks and up to 210 s without, because about 300 share each follower. A takeover repeats
  all of it: the pass without masks had 486 runs for 383 slices, and 25 s at its end with almost no traffic.
- **CPU time per frame.** A step sends one small frame per worker, so only large slices are efficient, and memory limits them. One worker's
  local work per row is about 1.7 times lockstep's with masks and 2 times without. In the middle of a pass, the event loop's thread uses 0.6 to
  0.85 core: gates and pads 41%, the loop 25%, slice-local work 13%, sends 12%. The machines compute 1.3 to 2.8 times slower than
  the development machine, take 1.3 s per GB of page faults, and 60 to 136 µs to wake a thread, which is why threads lost.
- **The slowest followers.** A typical follower answered in 0.4 to 2 ms while the quorum took 130 ms. With S paused, every step needs
  every remaining worker, as in lockstep.

## Not tried in the first version

[Dealing during the update](early-batches.md), [a pass of several waves](full-size-slices.md) and [the direct conversion](direct-conversion.md) followed later.

- Dealing during the update, and a pass of several waves (300 million rows). Smaller last batches were built and removed: they need more frames.
- One native follower step that releases the GIL: a predicted gain of at most 1.25 to 1.35.
- Two workers of different groups per machine, for a second event loop.
- Without stored masks, lockstep's direct conversion followed by a sliced tournament, which would restore 33.9 kB per row.
