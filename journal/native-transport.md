# Native transport: small hops on the event loop's thread, large hops on I/O threads

## Problem

The event loop's thread made every TLS and socket call (`transport.md`). It used 0.6 core at 150 MB/s, which would cap a
worker at about 250 MB/s on any network. The targets were 800 MB/s each way with 4 cores, and 250 core-µs per row-pass on
loopback. **Both are missed:** 676 MB/s, and 519 µs with 64 workers. Small jobs had to stay as fast.

## Roofline

Per frame sent plus frame received, on an AMD EPYC virtual machine with OpenSSL 3.0.19. The socket and copy figures are
from `transport.md`, with warm caches. The cipher rates are from `openssl speed` on the loaded machine.

| Part | 100 B | 200 KiB |
|---|---|---|
| `send` plus `recv` on loopback | 8 µs | 42 µs warm; 192 µs in a benchmark without TLS |
| AES-256-GCM at 1.98 GB/s (AES-128-GCM: 2.22) | 2 µs | 207 µs |
| Or ChaCha20-Poly1305 at 3.35 GB/s | 2 µs, assumed | 122 µs |
| One copy | 0 | 3 µs warm |
| Bound with ChaCha20 | 10 µs | 170 µs warm, about 315 µs realistic |

So 800 MB/s needs at least 1.2 cores, which one thread cannot supply. A row-pass of 34 kB needs about 52 µs for its bytes.

## Design

- C on OpenSSL. The handshake is still driven from Python, and the threads never touch a Python object.
- A hop is one call. Each frame is copied once into a native queue, ordered by priority. Its key is a byte string that is
  discarded by prefix, so the header serves as the key of both the hop and the attempt.
- A thread encrypts up to 256 KiB into its own buffer and makes one system call. A connection keeps only what its socket refused.
- The event loop's thread writes hops under 512 KiB itself. It also reads a connection until a frame arrives whose size times
  the number of connections reaches 512 KiB. The connection returns after four smaller frames. Neither number was tuned.
- The threads pause while 16 MiB of received frames wait for the event loop.

## Results

An otherwise idle 32-vCPU machine, three alternating runs; the median, with the range in parentheses. Only `net/` differs
between the columns. The first run of the old code lost more time to the host than the others, and is its worst.

| Benchmark | Old | **New** | 1 thread | Polling delay |
|---|---|---|---|---|
| Mesh, 150 workers, 100 B: CPU µs per frame | 59 (57-68) | 37 (36-37) | 38 (37-40) | 35 (32-36) |
| Same: ms per hop | 43 (42-57) | 28 (27-29) | 29 (28-33) | 27 (25-28) |
| 16 KiB: CPU µs | 113 (105-150) | 94 (92-99) | 92 (92-97) | 96 (89-101) |
| 200 KiB: CPU µs | 710 (646-870) | 632 (624-667) | 649 (634-649) | 631 (596-676) |
| Final RSS, MiB | 167 | 158 | 159 | 160 |
| Mesh, 8 workers, 100 B: CPU µs | 49 (43-54) | 29 (27-32) | 31 (25-33) | |
| 200 KiB: CPU µs | 489 (406-561) | 478 (456-480) | 441 (412-450) | |
| 200 KiB: MB/s each way | 342 (317-420) | 649 (610-652) | 441 (398-457) | |
| Job, 64 workers, 500,000 rows: core-µs per row-pass | 594 (590-648) | 519 (502-538) | 524 (499-528) | 529 (498-537) |
| Same: thousand row-passes/s | 48.9 (40.7-49.1) | 55.2 (53.6-56.1) | 54.8 (54.0-55.3) | 54.1 (53.8-57.7) |
| Job, 12 workers, 2,000 rows: row-passes/s | 2,611 (2,598-2,746) | 3,412 (3,284-3,425) | | |

Every job was verified. With three hops of 200 KiB in flight (`benchmarks/mesh.py --workers 8 --batches 3`):

| I/O threads | MB/s each way | CPU µs per frame |
|---|---|---|
| 1 | 430 (430-433) | 501 |
| **2** | 676 (654-694) | 549 |
| 3 | 775 (750-817) | 592 |

Two are kept: they already carry three times the rate of the networks measured so far, and a third competes with the
kernels for four cores. Three were not tried in a job. At 32 KiB these hops count as small, and reach 340 MB/s.

## Each change by itself, and wrong guesses

- **Threads for every frame made small jobs slower.** That was the first version. With 8 workers a small frame cost 71 µs
  against the old 30. The 12-worker job lost 6 to 28% of its rate and used 40% more CPU, in three pairs of runs on a shared
  machine. Each frame woke an I/O thread and then the event loop. Moving small hops back to the loop's thread fixed it.
- **Threads buy throughput, not CPU time.** The CPU gain is in the cost per frame. Per byte it is within the noise.
- **A polling delay gained nothing.** An I/O thread slept 6 µs per connection between polls, to collect frames. Removed.
- **ChaCha20 gains less than its rate predicts.** With AES-256-GCM, 200 KiB on 8 workers cost 481 µs (453-483) against 478.
  With 48 workers on 8 shared cores it cost 394 against 347, in one run each. ChaCha20 is preferred only with AVX-512 and
  OpenSSL 3.0. That later versions make AES-GCM the faster one is a prediction from `transport.md`.
- **No gain in single noisy runs:** `SSL_MODE_RELEASE_BUFFERS`, `SCHED_BATCH`, and eight allocator arenas in place of one.
- **References in place of the copy were not built.** All copies on the Python threads were 1.4% of a job's profile. A
  reference would pin a hop's array for one paused peer, and would send whatever a later write left in it.
- **Not built:** kernel TLS, which this kernel lacks, and rustls, which would make `pip install` need a Rust toolchain.

## What is left

`perf` on a job of 48 workers, with the first version, on a loaded machine:

| Where | Share |
|---|---|
| I/O threads: kernel 17, OpenSSL 9, libc 4, the module 1 | 31% |
| The interpreter | 36% |
| Field kernels, numpy and checksums | 14% |
| Kernel, libc and uvloop on the Python threads | 17% |

Even a free transport would leave about 340 of that run's 500 µs. The interpreter's time is spread out: outside the event
loop and the transport's entry points, no function has more than 5% of the samples that hold the GIL. Reaching 250 µs needs
fewer messages per row, or fewer Python calls per message above the transport.

## Checks

`tests/net` passes under AddressSanitizer with UndefinedBehaviorSanitizer (leak detection off), and under ThreadSanitizer.
It includes random streams from Python's `ssl` and invalid records. OpenSSL itself was not instrumented.
