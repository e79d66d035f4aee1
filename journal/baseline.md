# The baseline

The tag `baseline` is commit 411b9e8: the plain protocol (explicit pads, ripple circuits, one batch in flight) on real
processes. Later versions are measured against it.

## The verified run on 300 local workers

`coded-kmeans benchmark --rows 1000000 --iterations 2 --workers 300 --privacy-threshold 15 --fault-threshold 15 --json`:
two groups of 150, 40 holders, d = 32, k = 64, 16 bits, one 32-core machine. The full report is
`benchmarks/results/baseline-300-local-workers.json`.

The run used the tree at bca141c, a few commits before the tag. Those commits changed fault handling, the
transport's chunk size and tests, but not the protocol. Other work, including a second 300-worker cluster, shared the
machine (load average 300 to 550), so the times are upper bounds. The bytes do not depend on load.

| Figure | Value |
|---|---|
| Centers and labels of both iterations | identical to the reference |
| Bytes per row-pass, everything included | 52,826 |
| The assignment stages' payload alone | 50,386; the traffic model's "plain" row gives 50.0 kB for two passes with sums and one without (52.1 with) |
| Row-passes per second | 6,638 |
| Core time per row-pass | 2,519 µs |
| Peak worker memory | 260 MB |
| Passes; updates | 174, 74 and 78 s; 55 and 39 s |

## What it showed

The traffic matched the model within 1%, but time did not follow bytes. Argmin took 202 s per worker for 16% of the bytes,
and the adders 71 s for 50%. A hop is 22,350 messages per group, at about 40 µs each, whatever their size: 0.9 core-seconds.
With 563 hops per batch and 1,174 per update, half a million rows per group cannot pay for their hops. That set the order of
the speed work: hops first, then bytes, then batch size.
