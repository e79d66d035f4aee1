# Few kings for small exchanges

## Problem

On 300 machines, k-means++ took 258 s after the cutoff ([full-size-table.md](full-size-table.md)): 5,700 lockstep hops of 43 ms. A hop of plain TCP took 41 ms there, because each of
150 workers sent a frame to each other. So a frame cost 275 µs, as much as 95 kB. Most reshares of the start have less than 32 kB per worker, which is 280 bytes per frame.

## Options

Only the last was built. The other figures are counts on paper.

| Option | Assessment |
|---|---|
| One leader, as in a slice | n frames per hop, but a paused leader stalls the task, and 5% are paused at any time. |
| S + E + 1 = 18 kings that all decode the same masked value | No anchors, but every reshare needs a mask in two degrees, and so a new protocol. |
| Fewer hops per center | [start-latency.md](start-latency.md) left 4 of a round's 70. |
| Fewer stripes, and one king fewer for each | Chosen. The messages are those of the same code, so its privacy and its checks carry over. |

K' stripes need `T + K' + E + S` kings, 34 at the least. The 15 anchors among them receive nothing.
