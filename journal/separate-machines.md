# The assignment pass on separate machines

Four-core virtual machines on shared hosts, with a tunnelled network. Every figure is one run, and two clusters never have the same
machines, so differences under about 15% between clusters mean little. The reports are in `benchmarks/results/`.

## Roofline, per worker of a group of 150

A row-pass costs 40.1 kB, or 267 B per worker each way.

| Resource | Cost | Limit, row-passes/s per group |
|---|---|---|
| Network, 10th percentile of plain TCP all-to-all (193 MB/s; median 255, minimum 111) | 267 B | 720,000 |
| Event-loop thread: TLS and sockets, 3.5 ms per MB each way, measured | 0.93 µs | 1,070,000 |
| Kernels: about 180 multiply-adds per byte sent, 1.8 ms per MB measured, on other cores | 0.48 µs | 2,000,000 per core |
| Hops: 227 per batch at 15 to 20 ms | 4 s per batch | Hidden only by other batches |

The design's estimate was 215 MB/s. The quorum makes the 10th percentile the figure that counts, and paused workers push that lower still.
So on these machines 750,000 per group and 2 hours are both beyond the roofline. I did not know that until I measured the plain network, which I should have done first.

## Steps

| Cluster | Change | Traffic per worker | What I learned |
|---|---|---|---|
| 20 machines | First run | 160 MB/s, half the CPU idle | Page faults cost more than the arithmetic (`memory.md`) |
| 20 | CUBIC alone | 143 MB/s | Taken just after a restart, so inconclusive |
| 150 | Heap retained; 2 batches of 4.8 million rows | 134 MB/s, 470,000 rows/s | The two batches ran in lockstep, so both were in their small hops together |
| 150 | 4 in flight, same size | 175 MB/s in the adders, 144 overall | Still lockstep |
| 50 | Lazy pads, larger batches, staggered starts | 161 to 175 MB/s | Level traffic at last |
| 50 | 4 in flight | 184 MB/s | Includes the page faults of two new batches |
| 50 | And OpenSSL 3.6 in place of 3.0 | 178 MB/s; the loop's user time fell from 0.48 to 0.39 core | **Wrong guess:** I expected the loop thread to be the limit, and was weighing a second I/O thread. It is not. |
| 50 | And CUBIC with no slow start after idle | 209 MB/s | Kept, as a host setting |
| 50 | BBR with a 4 MiB send threshold and 112 KiB chunks | 190 MB/s | Not kept |
| 150 | 2 staggered batches of 7 million rows, CUBIC | 551,000 rows/s | 76% of the roofline |
| 300 | 3 batches of 8.3 million rows, 5% paused every 5 s | 494,000 per group in the pass without kills | 458,000 with two in flight on the other cluster |

More batches in flight never helped on loopback (`speed-levers.md`: 0.88 for two, 0.99 for three), where CPU is the limit. They are kept for the figures above.
Staggering and `MSG_MORE` were committed together and never measured by themselves.

## Full size

The run is in `docs/performance.md`, at commit 249ced2. Group 0 abandoned no attempt; I did not keep the log of group 1's coordinator. Three things came out of it:

- All 15 killed workers happened to be in one group. It then had exactly a quorum for the attempts that were running, and the pauses resumed on top of
  that. Four batches took 78 to 118 s in place of 48.
- Two workers peaked at 6.4 and 7.5 GiB, and the other 298 below 4.8. The backlog limit counted only received messages. A worker that receives
  faster than it sends queues its own messages outside that limit. They now count, except for the S longest queues. I did not confirm the cause.
- One coordinator's lease expired 6 s after the job had succeeded, while the workers were deleting 450,000 row shares and the report was being collected.
  It had no effect. I did not find the cause.

## 1,000 workers

Starting 1,000 machines would have used the remaining machine time, so the workers ran four to a machine. The rate per worker was 0.73 of one group's, against a
target of 0.85. CPU time per row-pass was the same in both runs, all six groups were within 12% of each other, and the sampled coordinator used under 0.7 core. So
the loss is in waiting on the network. Untested explanations: each machine's tunnel serves 249 peers in place of 41, and 250 machines contend more for their hosts. One machine
also stopped answering some of its peers near the end. The comparison needs repeating with one worker per machine.

## Core time on loopback

617 µs per row-pass against a target of 250, with 150 processes on 32 cores; about 430 µs in the second pass. The same code takes 221 µs on separate
machines, where the tunnel's work is not counted. The first pass faults in about 90 GB. A second run, with 3 million rows on another, busy machine, took 486 µs. Its
profile (`perf`, 12 workers, 32 s from the update into the second pass):

| Where | Share |
|---|---|
| Kernel: sockets, scheduling, and 9 points of page clearing | 27% |
| The interpreter | 25% |
| TLS (OpenSSL 3.0) | 17% |
| Field kernels | 15% |
| libc: copies and allocation | 10% |
| numpy, uvloop and the rest | 6% |

The arithmetic is a sixth of the time. Most of the rest is per message, and one machine has memory for batches of only 3 to 4 million rows, one at a time. Halving it would
need the per-message path outside the interpreter. I did not build that, because the network limits separate machines first.

## Not done

- Giving a faster group more rows on the next night. The groups were within 2% of each other in the pass without kills.
- A cheaper one-hot expansion, by packing two entries in one element: predicted 3.5% of the bytes.
- Taking the scores' lowest bit from the centers' parity: predicted 1.6%.
