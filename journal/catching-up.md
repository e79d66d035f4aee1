# Catching up after a pause

## Problem

With 8 of 150 workers paused in rotation, the resumed and the newly paused are 16, one more than S. The traces show what follows each rotation: every attempt stands still for about 2 s after a 5 s pause, and for about 10 s
after a 30 s one, while the resumed workers replay. A resumed worker must take in two periods of traffic in one. That caps the rate near half of its link, which fits the measured ratios of 0.5 to 0.6.

## Options

| Option | Result |
|---|---|
| Smaller batches, so that there is less to replay | Slower (`admission.md`) |
| 32 MiB receive buffers, which a stopped process's kernel fills | 50 machines, one pass each: 79.7 against 82.9 s with the Python transport, and 69.4 against 68.1 s with the native one. The replay then takes as long in CPU time as it did on the link. Not kept. |
| **Each lagging worker gets the attempts in its own order** | Built. An attempt needs only one of the 8, so all should go on after a fraction of the replay. It was on in every run on 150 machines, and **its own gain was not measured**; the comparison was cancelled to save machine time. The 30 s case still shows all attempts standing still together, probably because the slowest workers lag too and several more are needed. With S paused it should be slightly harmful. |
| Repair the live wires | Estimated at 9% of an attempt's bytes per repair, for everybody. That pays at 30 s and not at 5 s. Not built. |
| Drop stale first-hop frames | Halves the replay. But the newly paused kings' answers are stuck, so a resumed worker needs one more king, and that king needs the first hop. Built with requests on demand, and off by default: see the last section. |
| Park a reserve of attempts, and switch to it at a rotation | No stall in principle, but memory allows only three batches in their large hops. Not built. |

## State on 150 machines

72 million rows, one pass each, all verified; `benchmarks/results/150-machines-pauses.json`. Release 0.1.0 ran on other machines, with plain TCP at 196 MB/s against 217.

| Paused | Rows/s | Release 0.1.0 | Ratio to plain TCP | Target |
|---|---|---|---|---|
| None | 641,000 | 540,000 | 0.67 | 0.92 |
| 8, every 5 s | 492,000 | 457,000 | 0.51 | 0.85 |
| 8, every 30 s | 448,000 | 424,000 | 0.47 | 0.85 |
| 15, every 5 s | 293,000 | 333,000, without sums | 0.30 | 0.65 |

So under pauses the saved bytes have gained almost nothing yet. With 15 workers killed, the slowest batch took 1.05 times the median. Three further findings:

- Two machines completed the quorum in a fifth of all waiting time. Once no slack is left, the slowest links (143 MB/s) set the pace. Relieving them of the king's role gained nothing on 50 machines (below).
- One update took 37.6 s instead of 7, under 30 s pauses. The trace shows it starting late and then standing still for one period; the cause was not found.
- One attempt in 31 was abandoned for lack of progress.

## Deferred first hops, spare kings and relieved kings

A lagging worker gets only the kings' answers; its first-hop frames wait at their senders (`worker/sender.py`). Reshares carry x stripes fewer, so that it can do without x more kings. If that is not enough it requests the
frames. Separately, the coordinator *relieved* of the king's role the five workers whose messages most often completed a quorum, at one stripe each.

Three clusters of 50 four-core machines, T = S = 5, K = 38, 16 to 18 million rows. Each figure is the seconds of **one** pass, and its results were not compared with the reference. Compare only within a column.
Of two figures, the first is with a `LAG_STEP_COUNT` of 2 and the second with 0, which cluster 3 also used.

| Paused | Variant | Cluster 1 | Cluster 2 | Cluster 3 |
|---|---|---|---|---|
| None | Neither | 51.6 (first pass) | 56.5 | 53.9 |
| | Deferred, x = 0 | 46.4 | 65.0 (first pass) | |
| | Deferred and relieved | | | 56.6 |
| 3, every 5 s | Neither | 65.7 | 73.3 | 70.6 |
| | Deferred, x = 2, 3 and 1 | 62.8, 62.2 | 72.7, 72.9 | 70.0 |
| | Relieved | | | 73.1 |
| | Both, x = 1 | | | 71.3 |
| 3, every 30 s | Neither | 64.6 | | |
| | Deferred, x = 2 | 57.5 | | |
| 5, every 5 s | Neither | | | 87.5 |
| | Deferred, x = 5 | | 98.0 | |
| | Relieved | | | 96.5 |

- **Wrong guess:** I predicted 18% from halving the replay. The traces show a replay of 0.6 to 0.8 s, but each stripe costs 2.6% of the bytes, and the kernel's buffers (650 to 900 MB) already hold most of a 5 s pause at this size.
  With 5 paused, cluster 2 ran 3,482 blocks/s in the middle of a deferred pass, and 3,639 in an unfinished pass with neither.
- On cluster 1 a plain timeout of 1.5 s made workers request the frames in most attempts, which ends the deferral. A request now needs the missing senders to be silent: 3 requests on cluster 2, none on cluster 3.
- **Wrong guess:** I predicted 8 to 25% from relief. It lost 3 to 10%, and the relieved set changed from pass to pass. It was removed.
- Deferral stays behind `DEFERS_FIRST_HOPS`. Before it is turned on, the privacy audit must cover x > 0, and the circuit caches must stop depending on x. Neither variant has run in a group of 150.
