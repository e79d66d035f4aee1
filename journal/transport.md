# Transport: TLS on memory BIOs, with the event loop reporting only readiness

This is the first design. `native-transport.md` replaces its data path. The sections on connection management and socket
options still apply.

## Problem

In each hop, each of 150 workers sends one frame (36-byte header, 64 B to 200 KiB of payload) to each
of the others, about 500 times per batch. The goal is the least CPU per frame and per byte, and at
least 300 MB/s each way on one event-loop thread. A paused peer must keep its connection, and frames
to it must remain discardable. The wire format must be standard TLS 1.3.

## Method

`benchmarks/mesh.py` runs all-to-all hops between local processes under uvloop. The unit is CPU
microseconds, kernel included, **per frame sent plus frame received**. The machine was a 32-vCPU AMD
EPYC virtual machine with Python 3.11.7 and OpenSSL 3.0.19. Other jobs shared it, and repeats differed
by 10 to 30%, so smaller differences mean nothing. The alternatives were minimal prototypes without
`discard` or error handling, which favors them. They are not committed. Only loopback was measured.

## Roofline

One process with warm caches, best of five:

| Operation | µs |
|---|---|
| Empty system call | 0.25 |
| Loopback `send` plus `recv`: 130 B; 50 KiB | 8.4; 10.6 |
| TLS record, encrypt plus decrypt: 108 B; 16 KiB | 2.0; 10.2 |
| Copy of 200 KiB | 2.7 |

The bounds are therefore 10 µs for a small frame and 173 µs for 200 KiB (1,180 MB/s each way). With the
machine loaded, `openssl speed` gave 1.95 GB/s for AES-256-GCM, 2.13 for AES-128-GCM and 3.09 for
ChaCha20-Poly1305. That is 210 µs of AES per 200 KiB frame, and the same benchmark without TLS took
192 µs, so the realistic bound is about 400 µs.

## Options

16 workers, 200 hops, two alternating runs:

| Option | 64 B | 4 KiB | 32 KiB | 200 KiB | Final RSS, MiB |
|---|---|---|---|---|---|
| No TLS (lower bound) | 24, 24 | 27, 30 | 35, 45 | 192, 193 | 57 |
| uvloop TLS, `Protocol` | 30, 31 | 37, 41 | 95, 94 | 526, 484 | 70 |
| uvloop TLS, `BufferedProtocol` | 42, 34 | 51, 42 | 97, 100 | 493, 500 | 70 |
| Non-blocking `SSLSocket` | 30, 26 | 35, 33 | 108, 103 | 511, 517 | 57 |
| Memory BIOs, 32 KiB chunks | 24, 30 | 29, 36 | 76, 110 | 426, 522 | 59 |
| Memory BIOs, 64 KiB chunks | 33, 28 | 49, 33 | 100, 88 | 482, 480 | 60 |
| Memory BIOs, 256 KiB chunks | 31, 32 | 39, 39 | 91, 86 | 449, 439 | 65 |
| 64 KiB, no `TCP_NOTSENT_LOWAT` | 29, 30 | 41, 41 | 97, 98 | 477, 504 | 60 |
| 64 KiB, AES-128-GCM | 30, 32 | 39, 37 | 86, 95 | 459, 473 | 60 |
| 64 KiB, ChaCha20 (one run) | 29 | 34 | 82 | 430 | 59 |

150 workers, 4 or 5 hops, with glibc's heap trimming off (see below). Options alternated within a series.

| Series | Option | 64 B | 32 KiB | 200 KiB | Final RSS, MiB |
|---|---|---|---|---|---|
| 1 | No TLS | 34 | 62 | 228 | 145 |
| 1 | uvloop TLS, `Protocol` | 54 | 128 | 983 | 258 |
| 1 | uvloop TLS, `BufferedProtocol` | 56 | 140 | 1,044 | 247 |
| 1 | `SSLSocket` | 49 | 136 | 570 | 150 |
| 1 | Memory BIOs, 64 KiB | 43 | 93 | 751 | 172 |
| 1 | 64 KiB, payload not copied into the frame | 48 | 117 | 805 | 178 |
| 1 | Memory BIOs, 256 KiB | 46 | 117 | 1,000 | 220 |
| 2 | `SSLSocket` | 42, 47, 43 | 125, 133, 125 | 529, 544, 537 | 148 |
| 2 | Memory BIOs, 32 KiB | 46, 49, 47 | 128, 142, 141 | 509, 567, 535 | 165 |
| 2 | Memory BIOs, 64 KiB | 45, 48, 46 | 117, 117, 115 | 538, 676, 659 | 176 |
| 3 | **Memory BIOs, 48 KiB** | 44, 49, 49 | 112, 116, 116 | 563, 517, 465 | 169 |
| 3 | Memory BIOs, 64 KiB | 49, 48, 54 | 123, 110, 102 | 620, 614, 625 | 175 |
| 3 | 48 KiB, one record in a BIO at a time | 45, 53, 42 | 122, 123, 94 | 532, 504, 594 | 162 |

## Decision

Memory BIOs with 48 KiB chunks and one `send` per chunk, so a frame under 48 KiB is one system call.
Payloads are decrypted into their final buffer. uvloop's TLS transport used about 80 MiB more per worker
and, in its single run with 150 workers, more CPU.

`SSLSocket` is a tie on loopback and uses about 20 MiB less. It makes one `send` per 16 KiB record.
The prediction, not measured, is that three times as many writes cost more on a real network. If
memory matters more, it is the option to revisit.

The committed code, with default allocator settings and a load average above 500:

| Workers | 64 B | 4 KiB | 32 KiB | 200 KiB | MB/s each way per core at 200 KiB |
|---|---|---|---|---|---|
| 16, three runs | 51, 45, 45 | 57, 58, 50 | 108, 110, 99 | 391, 459, 424 | 524, 446, 483 |
| 150, one run | 39 | 55 | 104 | 657 | 316 |

The 300 MB/s goal is met from about 32 KiB per frame. Below that the cost per frame dominates: a hop of
149 small frames costs a worker about 6 ms. RSS grew by about 20 KiB per connection at connect time and
by 55 KiB after 4 KiB frames. The final RSS includes about 90 MiB of the benchmark's own rows and payloads.

## Wrong guesses and findings

- **Larger chunks looked best with 16 workers and were the worst with 150.** A memory BIO never shrinks,
  so each connection keeps two buffers of the chunk size. Cache misses on them are the likely cause.
- **Avoiding the copy into one frame buffer gained nothing.** It is 3 µs of about 500.
- **`BufferedProtocol` was no faster than `Protocol`.**
- **The cipher suite is left to OpenSSL.** Python 3.11 has no API for TLS 1.3 suites; the experiments used
  `OPENSSL_CONF` for their own processes. The gain was at most 10%. The OpenSSL in `cryptography`
  encrypts 16 KiB in 1.9 µs, against about 5 µs for one direction of a record here, so a Python linked
  to a newer OpenSSL should be faster without a code change (prediction). Writing our own record layer
  was rejected as a security risk.
- **Key exchange groups follow the host's OpenSSL configuration.** This host prefers P-384: 5.3 ms per
  handshake for both sides, against 2.3 ms with OpenSSL's defaults. That is 0.8 s of CPU once per worker.
- **Heap trimming may be expensive.** With 150 workers and 64 KiB chunks, 200 KiB frames cost 1,126 and
  1,036 µs by default, and 538 to 751 µs with `MALLOC_TRIM_THRESHOLD_=268435456` and
  `MALLOC_MMAP_THRESHOLD_=33554432`. These runs did not alternate. It is a setting for the whole worker
  process, to be measured with the real workload.
- **A second thread that holds the GIL is the largest risk.** `ssl` and `socket` release the GIL on every
  call, and may wait a switch interval (5 ms) to get it back. With 4 workers, a thread that spun in pure
  Python raised a 200 KiB hop to 276 ms, against 2 ms with a thread in numpy calls that release the GIL.
  Compute threads must spend their time in kernels that release it.

## Connection management

- An established connection has no timeout. TCP keepalive detects a lost host, and the kernel of a paused
  process answers it. A peer stopped for 180 s with a full window stayed connected and then received
  every frame that was not discarded. `TCP_NOTSENT_LOWAT` of 256 KiB keeps the backlog discardable.
- A handshake waits up to 120 s per step, and reads once more after the timeout, because the timer also
  expires when the waiting process itself was paused.
- The worker with the higher index dials. With a fixed 2 s fallback for the other side, 150 local workers
  held 224 sockets each instead of 150, because the handshakes took 5 s. The fallback now waits until no
  peer has connected for 3 s, or for 30 s in all, which gave 150 sockets. A full mesh of 300 workers, twice
  the production degree, connected in 49 s at a load average above 500, with 436 sockets each instead of
  300. Duplicates stay open and cost only memory.
- Frames that are queued in a connection when it breaks are lost. `Connection` has no operation to take
  them back, and keeping a second reference in the mesh would cost on every frame.

## Socket options

- **`TCP_NOTSENT_LOWAT` is set by number.** conda-forge's Python 3.15.1 lacks the constant, and the option was skipped
  silently, which leaves the backlog in the kernel, where it cannot be discarded.
- **The retransmission cap of 5 s is a socket option, no longer a sysctl.** The cap also shortens the time after which
  unacknowledged data aborts a connection, to about 63 s. That matches our keepalive, but the sysctl imposed it on every
  program of the host. Partitions were not measured again with the socket option.
- **Keepalive starts after 5 s, not 20 s.** After a power loss, a request that was already acknowledged waits on an idle
  connection until a probe meets a reset. A test closes the peer's socket in repair mode, which sends no packet, and the
  connection now fails after 5 s. An unreachable host still takes 60 s. Repeating requests from the client was the
  alternative, but it would not cover the other links. The predicted cost is 30 probes per second on an idle worker.
