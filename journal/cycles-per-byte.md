# Cycles per byte

## Problem

With [engines](engines.md), CPU time limits a worker. The targets for one worker of 150 were 2.0 core-seconds per GB sent, 1,800 MB/s on 4 cores and 3,300 on 8.
Release 0.4.0 had 3.8 on an AMD EPYC with GFNI and IFMA, where the floor was estimated at 1.35.

## Method

`benchmarks/loopback_worker.py` runs the production worker and its engines with the frames of a full-size job. Each frame returns through a TLS connection to the same engine.
The echo sends one buffer to many peers, so it reads warmer memory than a real worker does.

Two kinds of virtual machine appear below. **Their figures cannot be compared with each other, or with the targets.**

| Name | Processor | State |
|---|---|---|
| Intel | Ice Lake, with GFNI, IFMA and VAES | Shared, at a load average near 100 on 32 cores. Versions ran at the same time on the same 4 cores, or are compared by their shares of a `perf` profile. |
| AMD without GFNI | EPYC with 512 KiB of L2 cache | Otherwise idle |

The profile of a batch without stored masks, on the Intel machine, at 6.1 core-seconds per GB:

| Part | Share |
|---|--:|
| Field kernels | 29% |
| The interpreter and numpy | 18% |
| OpenSSL 3.0 | 15% |
| Copies and the allocator | 15% |
| TCP | 11% |
| Page faults | 7% |
| Checksums and seeds | 4% |

## Changes

| Change | Its own gain | Measured on |
|---|---|---|
| OpenSSL 3.6.4 | 8.5 GB/s of AES-GCM against 3.8 of ChaCha20. TLS fell from 15% of the profile to 9%. | Intel |
| One arena in engines | 6 to 13% of the profile, and 9% of the peak memory. Page faults fell from 110,000 to 13,000 in 30 s. | Intel |
| Hops on the event loop's thread | 4% of the CPU time, and 10% more MB/s with 4 engines on 4 cores | AMD without GFNI, and below |
| Reshares of up to 64 MiB | 8% for batches of 31.5 million rows without stored masks: 5.45 to 5.03. Smaller batches have no such layer. | Intel |

Openings keep their limit of 32 MiB. Doubling it gave 7.40 against 7.46 with stored masks, and it would cost the leaders of small batches memory.

### The arenas

An engine limited glibc to one arena only after its connection to the worker process had started two I/O threads. These had their own arenas by then, and glibc
shared them with every later thread. Such an arena unmaps its free memory whatever the trim threshold is. My first guess was a heap that was still growing, but the peak grew by only 52 MiB meanwhile.

In these virtual machines a first touch costs about 2.5 core-seconds per GB, so short benchmarks measure much of it. The first pass of 48 local workers took 17 s, and the second 9.

### Who encrypts

Single runs on the AMD machine. The loopback variants ran at the same time on separate cores. The 48 workers had 1 million rows and one iteration on 32 cores, and were verified.

| Variant | Loopback, core-s/GB | MB/s | With masks, core-s/GB | MB/s | 48 workers, core-µs per row-pass |
|---|--:|--:|--:|--:|---|
| I/O threads, from a copy | 7.92 | 461 | 8.69 | 378 | 409; 442 |
| I/O threads, from a borrowed payload | 7.82 | 470 | 8.80 | 372 | 434 |
| The event loop sends | 7.57 | 498 | 8.58 | 380 | 439 |
| **It sends and receives** | 7.64 | 505 | 9.13 | 388 | 389 |
| It also runs all kernels | 7.60 | 509 | 8.20 | 468 | 387 |

- I expected 6% from borrowed payloads, since the copy had that share of the profile. It gained about 1%: most of that share was other copies, and the cipher then reads cold memory instead.
  They also need a lifetime, and a limit for what a paused peer keeps alive. The code is in `experiments/payload_loans.patch`.
- The chosen design borrows a payload only during the call, so no buffer outlives its owner's use, and there is no pool through which a stale value could leave.
- A process with 1.5 cores or more keeps its I/O threads, which give one batch a second core. That threshold is not tuned.
- Long kernels stay on threads, or a worker without engines would miss heartbeats.

### The wheel

| Source of OpenSSL | Result |
|---|---|
| Shared libraries that `auditwheel` copies | Not chosen. If a process has another `libcrypto` in its global scope, the copied `libssl` binds to a mixture of both. |
| The one inside `cryptography` | It exports no symbol. |
| **Static libraries from conda-forge, with private symbols** | The test runs a job with the host's libraries preloaded. The newest static build was 3.6.4, while the shared one was 3.6.5. |

The libraries contain the path of their configuration and modules. By default that is the build directory, which another user of a bank's host might be able to create,
so it is relocated below `/etc/coded-kmeans`. The host's own `openssl.cnf` is not read, because a distribution's file can have options that only its patched OpenSSL accepts.
The price is that the host's security updates do not reach the wheel.

## Second round: where the time goes

`benchmarks/profile_summary.py` divides a `perf` profile. All three profiles are of commit 39d6231. The jobs' are from the seal on, on 32 idle virtual cores of an AMD EPYC without GFNI and AVX-512.
The loopback worker's is of three shared cores with them. No run waited for a disk or a link: idle time is all waiting for other workers, the tail included.

| % of the cores' time | 8 workers | 48 workers | Loopback |
|---|--:|--:|--:|
| The interpreter and numpy | 25 | 30 | 19 |
| Field kernels | 15 | 19 | 29 |
| Seeds and checksums | 4 | 4 | 3 |
| Copies and the allocator | 11 | 12 | 13 |
| The TLS cipher; the rest of the transport | 7; 3 | 6; 3 | 7; 4 |
| The kernel's socket copies; its other work | 4; 9 | 3; 9 | 4; 11 |
| Zeroing and first touches of pages | 13 | 5 | 4 |
| Idle | 10 | 9 | 7 |
| Core-seconds per GB | 12.7 | 11.2 | 4.05 |

The prototype's floor was 1.35 core-seconds per GB. The jobs are far above it because of their frames. Their first passes took 20 and 47 s, and their last ones, which have no sums, 11 and 30 s.
With 8 workers, the first 7 s are mostly first touches of 33 GB. In the loopback worker, the zeroed pages are those of socket buffers.

| Change or trial | Result |
|---|---|
| **Slices of up to eight periods instead of four** | 8 workers: 118 to 97 core-µs per row-pass, side by side on the same cores. Sixteen periods gave 99, with 17% more memory. A group of 150 is limited by its memory first. |
| Kernels of up to 64 MiB on the event loop | 114 against 118. Not adopted: they would delay every run of the lane. |
| tcmalloc or mimalloc, preloaded | 780 and 802 core-ns per row against 792, with three batches in one engine. `_int_malloc` had 6% at full size, but no allocator gains it back. |
| Trimming Python's path | Not built. A follower's step makes about 250 calls, and no Python function has more than 2.3% of a batch. |
| Our own TLS record layer | Not built. It would save at most 5.5% for OpenSSL's four copies and 3% for its bookkeeping, and put our code between the keys and every share. |
| Passing masks to engines without TLS | Not built. The worker process had under 5% of a pass with masks, its reading and checksums included. |

### Polling at intervals

At full size an engine was busy for a third of the time, and a frame cost about 520 µs, against about 150 in the loopback benchmark. That benchmark delivers a step of all runs at once.
A real engine wakes for each frame, and I suspected cold caches. A run's step took 430 ms there, so a few ms of delay cost little.

Ten real workers with two engines and capped links ran side by side with fixed intervals. Their steps took about 330 ms, and their links were the limit. Each figure is one verified job.

| Interval, ms | Frames per wakeup, estimated | Core-µs per row-pass | Job, s |
|--:|--:|--:|--:|
| 0; 10; 30 | 1; 1; 3 | 241; 245; 219 | 63.5; 64.3; 65.4 |
| 0; 15; 40 | 1; 1.5; 4 | 241; 227; 202 | 138; 141; 146 |

An engine now waits for 8% of a step, times its idle fraction. A busy one never waits, nor one that is reading objects. With about 24 runs per engine that rule gained nothing, 266 against 261, so it needs 32.
The main job has 100 to 240, and so 3 to 8 frames per wakeup. **The gain at that size is inferred from the table, and not measured by itself.** In the loopback benchmark it changes nothing: 942 core-ns per row against 933.
