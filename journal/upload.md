# Upload pipeline

## Problem

At n = 150, T = S = 15 and d = 32, a 200,000-row segment becomes 150 shares of 1 MB. The holder must reach 200,000
rows/s per core, fill 80% of a 200 Mbit/s link with a 40 ms round trip, stay under 2 GiB for any file, and never wait
for a paused worker. A fault-free upload should still reach all 150 workers, or every upload would need repair.

## Method

One `Client.upload` of a float64 .npy file in the page cache, both passes included. The 150 workers were mocks in 10
processes behind the real TLS transport; they acknowledged each share and discarded it. "Paused" is SIGSTOP on one of
those processes (15 workers) after the first segment. The link was a user-space TCP relay with one shared rate limit
and 20 ms each way, without loss. The machine (AMD EPYC, 32 cores) was shared, with a load average of 5 to 54, and the
variants were not alternated, so differences below about 25% in CPU time mean little.

## Keeping a paused worker from pinning a whole segment

The encoder returns one 150 MB array. A pending write that references one row of it keeps all of it allocated.

| Option | Rows/s pinned to one core, 4M rows | Peak RSS, no fault | Peak RSS, 15 paused, 16M rows |
|---|---|---|---|
| Copy all 150 shares after encoding | 296,000; 281,000; 352,000 | 1,253 to 1,487 MiB | 1,732 MiB |
| At the quorum, copy only the unconfirmed shares (chosen) | 352,000; 379,000; 340,000 | 1,140 to 1,264 MiB | 1,637 MiB |

The first version copied everything, which cost 0.10 s per segment next to 0.22 s for the encoding itself. The second
releases the `memoryview` that the pending call still holds. I expected it to save much more memory with paused
workers, guessing that 1 MB copies fragmented the threads' malloc arenas. It saved only 95 MiB. Not pinned, the chosen
version ran at 750,000 rows/s (409,000 per core-second) with 15 workers paused. Every fault-free run had 150 receipts
for every segment.

## Segments in flight

| Depth | Share payload on the 200 Mbit/s link, 800,000 rows | Peak RSS |
|---|---|---|
| 1 | 167 Mbit/s (84%) | 663 MiB |
| 3 (chosen) | 181, 179, 182 Mbit/s (90%) | 1,107 to 1,268 MiB |

The figures include the scan, the handshakes and the first encoding, during which the link is idle. Depth 1 was better
than I expected, because the last 15 shares of a segment overlap the next encoding. It has little margin on a slower
CPU, so the depth is what fits 1,280 MiB, at most 8.

## Against real workers

The same 4M-row upload to 150 worker processes with their disk writes, on the same machine at a load average of 109
to 173. One client process ran the four uploads in this order, so its peak RSS is cumulative.

| Paused workers | Rows/s | Rows per client core-second | Receipts per segment | Peak RSS |
|---|---|---|---|---|
| 0 | 452,000; 327,000; 458,000 | 383,000; 288,000; 439,000 | 150 | 1,341 MiB |
| 15, from the start | 446,000 | 290,000 | 135 | 1,341 MiB |

## Options rejected without measurement

- **Waiting for stragglers when the background window is full.** One slow worker would set the upload's rate. The
  oldest unconfirmed share is dropped instead, and those belong to paused workers first.
- **A timeout per segment.** Three segments share a link, so at 10 Mbit/s the first receipt would take over two
  minutes. The timeout restarts on a receipt or on a change of the unsent byte count. Repeated attempts do not count,
  or a worker that keeps answering UnavailableError would prevent the timeout.
- **Comparing the two passes' hashes at the end.** This refuses the commit, but the changed segments are then stored
  under the original fingerprint, and a later upload of the original file would resume from them and commit wrong
  rows. The first pass keeps a 16-byte running hash per chunk of at most 8,192 rows, and the second checks each chunk
  before it is encoded.
- **HMAC over the rows.** XXH3-128 with an HMAC of the digest is enough: the only party that could construct a
  collision is the holder, and the digest never leaves it unkeyed.
