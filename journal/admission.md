# How many batches run at once, and how large they are

`benchmarks/tracing` records who waited for whom in each hop, and `benchmarks/plot_waits.py` draws it. Every figure below is one pass. Clusters differ, so each is given as a ratio of useful bytes to plain TCP at the
10th percentile on the same machines. A pass has only 5 to 13 batches here, against 25 at full size, so its ends weigh more.

## What the timeline showed

With three slots on 50 machines, the adders' hops ran at 0.86 of plain TCP. But the tournament and the sums took 40% of a batch's time for 30% of its bytes, and the batches ran in lockstep.
Each pass also began with 8 s of dealing and local work, and the sums' 130 small operations each cost five thread switches.

## Runs

| Machines, plain TCP | Configuration | No pauses | 5% paused, every 5 s |
|---|---|---|---|
| 50, 290 MB/s | Python transport; 3 slots; batches of 2.1 GB per worker | 0.55 | 0.44 |
| The same | 4 slots and 3 spare; 0.55 GB | 0.40 | 0.30 |
| 50, 294 MB/s | Native transport, fused local operations, admission by traffic; 1.5 GB; up to 7 | 0.66 | 0.52 |
| 150, 217 MB/s | The same; 1.45 GB | 0.59 | (every second: 0.50) |
| The same | With fewer hops (`tournament.md`) | 0.64 | |
| The same | **2.7 GB; up to 5; 273 hops** | 0.67 | 0.51 |

The three changes of the third row were not measured by themselves.

- **Wrong guess:** smaller batches would make pauses cheaper. They were slower with and without pauses, because a hop has a fixed cost. I made batches smaller twice before the 150 machines showed that they must be larger.
- In the middle of a pass, the last configuration sent 190 to 207 MB/s, or 0.9 of plain TCP. The rest is lost at the ends: 12 s until the first adders, and a sixth batch that the limit of five held back and that then ran
  alone for 30 s. That limit stays, because the peak memory was already 5,092 MiB of 5,120.
- A first deal took over 4 s, so it counted as blocked and two more batches started. I raised the timeout for a deal to 8 s, and overrode it in the test of
  blocked batches. An independent review showed that the test was right: 8 s equals the stall timeout, so no batch starts before the blocked ones are abandoned.
  7 s and 6 s fail that test too, so no timeout suits both cases. Before its first hop a batch now counts as blocked only while the median worker neither computes nor receives.

![Five passes on 150 machines](admission-timeline.png)

The passes are: no pauses; 8 paused every 5 s; 8 every 30 s; 15 every 5 s; 15 killed.

## Next

Release 0.1.0 had 0.74 without pauses, on slower machines, with 9 batches a pass and 40 kB per row. This one does 19% more rows per second at 0.67, so the target of 0.92 is not met. A pass's first and last batch now have 0.3 of the full size,
and admission weighs batches by size. That was not measured by itself: with it, 50 machines still lose 4 to 6 s at the start of a warm pass without pauses, and 5 to 9 s at its end. A first version had batches of 0.25 and 0.5 at each end.
It computed 34,067 bytes per row for the main job, above the limit of 34,000, and its seven batches ran in lockstep. The limit of five batches became eight, and 4.5 full ones; peak memory on
50 machines was then at most 4,717 MiB. Untried:
dealing during the update, a worker's memory in place of the batch count as the limit, and fewer hops.
