# The cost of moving slices' frames

## Problem

On 150 machines ([slices.md](slices.md)), sending and delivering frames took about 16% of the event loop's thread, and the I/O threads 1.8 ns
per sent byte. A step waited 130 ms for its quorum, although a typical follower answered in 2 ms.

## Method and roofline

`benchmarks/slice_frames.py` gives one worker 149 peers, and 3,000 frames and 260 MB/s each way. All figures are from an AMD EPYC virtual
machine whose load average was 5 to 215 on 32 cores. **Latencies were not comparable**, and CPU times vary by about 15% between runs.

| Thread | Cores before | Parts, by `perf` |
|---|--:|---|
| I/O threads | 0.55 | Cipher 42%, kernel 42%, copies 8% |
| Event loop, outside the steps | 0.13 | About 0.02 each for waking the I/O threads, its own wakeups and the payloads' copy; 0.01 for small sends |

At 3.3 GB/s the cipher needs 0.16 core. The sockets' system calls take as much, so the I/O threads' bound is about 0.32 core.

## Polling delay: kept

After its work, an I/O thread sleeps for 10 µs per connection, at most 1.5 ms, before it blocks. The settings alternated every 0.2 s
within each of three runs of 40 s, because separate runs gave gains between 1% and 30% for the event loop.

| Setting | Event loop, cores | I/O threads, cores | Wakeups/s |
|---|---|---|---|
| Before | 0.107, 0.114, 0.125 | 0.476, 0.518, 0.504 | 2,350, 2,250, 3,080 |
| Delay | 0.102, 0.104, 0.112 | 0.457, 0.479, 0.455 | 1,190, 1,210, 1,440 |
| **Delay, and a polling thread also sends small frames** | 0.093, 0.096, 0.101 | 0.456, 0.481, 0.446 | 1,210, 1,230, 1,490 |

A frame can wait 1.5 ms longer on each side. [native-transport.md](native-transport.md) found no gain from such a delay with
all workers on one machine's cores. A larger gain where wakeups cost more is a prediction.

With 8 workers, a hop of 100 bytes took 0.27, 1.18 and 0.88 ms against 0.19, 1.39 and 0.82 before. Simultaneous old and new jobs had
rate ratios of 1.03, 0.87 and 0.99 with 12 workers, and 0.95 and 1.00 with 32. In a third pair both exceeded a timeout of 200 s.
So small clusters may lose a few percent.

## Encryption

| GB/s for 16 KiB, `openssl speed` | Three runs |
|---|---|
| OpenSSL 3.0.19, ChaCha20-Poly1305 | 3.3, 3.1, 3.8 |
| The same with AVX-512 disabled | 1.6, 1.2, 1.7 |
| OpenSSL 3.0.19, AES-256-GCM with AVX-512 disabled | 2.8, 2.0, 1.7 |
| OpenSSL 3.6.5, AES-256-GCM | 9.7, 6.5, 14.2 |

- With the libraries of 3.6.5 on `LD_LIBRARY_PATH`, the same build's I/O threads used **0.34, 0.27 and 0.30 core against 0.46, 0.43 and 0.45**.
  The second run moved 8% fewer bytes. `tests/net` passes with them, and 3.0 and 3.6 interoperate. The package bundles no library,
  because a host's security updates would not reach it.
- A client with AVX-512 imposed ChaCha20 on a server without. Now a server that prefers AES selects it. Its effect on a job is not measured.

## No gain

| Candidate | Result |
|---|---|
| Huge pages for the whole heap | numpy's `madvise` for large arrays already covers 88% of it. Three processes of `local_work.py masks` shared one core: 10.3, 11.1 and 9.6 s as is, 10.6, 11.0 and 9.5 s with 98% huge pages, and 10.8, 11.6 and 10.7 s with none. |
| More arenas | Not built: futex calls were 0.2% of the event loop's samples. |
| Inlining six Python calls and lookups on a frame's path | 0.083, 0.082 and 0.090 core against 0.081, 0.080 and 0.071. Reverted. |
| GIL switch interval of 1 ms | With three batches and the real thread pool, followers' steps were blocked for 0.6 s of 23.3, against 0.8 s. One run each. |
| Garbage collector | 23 ms of a batch's 9.1 s, and at most 4.4 ms at once. Unchanged. |
| References in place of the payloads' copy | Not built: at most 0.02 core, and a later write to the array would be sent. |
| Retransmissions | On the 150 machines, the interfaces sent only 1% more than TCP acknowledged. |
| A TCP stall after a pause | Through a local tunnel with an MTU of 60,000, 48 connections drained within 23 ms of a 5 s pause of their readers. The 2 s that I saw first came from my sender's own sleeps. |

**Replies before bursts was not built.** A whole burst fits in the socket buffers, so a reply can overtake it only if the sender limits its
unacknowledged bytes over all connections. A throwaway queueing model of 150 workers, with the measured frame sizes and link rates,
FIFO links, a delay of 1 ms and no takeovers, **predicts** these seconds for all runs:

| Runs | Workers down | No limit | 1 MB | 2 MB | 4 MB |
|--:|--:|--:|--:|--:|--:|
| 120 | 0 | 20.2 | 21.4 | 21.0 | 20.8 |
| 120 | 15 | 24.1 | 21.5 | 21.5 | 21.8 |
| 360 | 0 | 52.2 | 54.2 | 53.2 | 52.9 |
| 360 | 15 | 56.2 | 54.6 | 54.3 | 54.5 |

With a delay of 5 ms, the limit of 1 MB loses up to 31%. That risk outweighed a gain of 3% at full load, without machines to tune it on.

## Memory

- A pause of 30 s counted as idle time if the worker had sent nothing since the previous poll, so it could release its free heap
  just as it resumed. Idle time is now counted in polls.
- In the samples of the 150 machines, the median worker released nothing during passes with masks. In the two passes without, it passed
  80% of its budget, released memory 11 and 6 times, and faulted in 7.2 and 11.2 GiB. The threshold is unchanged.
