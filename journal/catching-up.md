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
| Drop stale first-hop frames | Halves the replay. But the newly paused kings' answers are stuck, so a resumed worker needs one more king, and that king needs the first hop. It would take requests on demand. Not built. |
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

- Two machines completed the quorum in a fifth of all waiting time. Once no slack is left, the slowest links (143 MB/s) set the pace. Relieving them of the king's role would halve their load; that is not built.
- One update took 37.6 s instead of 7, under 30 s pauses. The trace shows it starting late and then standing still for one period; the cause was not found.
- One attempt in 31 was abandoned for lack of progress.
