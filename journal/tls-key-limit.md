# TLS key limit: drain and replace connections

## Problem

RFC 8446 (5.5) allows about 2^24.5 full records, or 388 GB, under one AES-GCM key. A night moves 400 TB over 300 x 149
directions, which is 9 GB each, and connections between workers stay open for ever. They would pass the limit after
about 40 nights. This is arithmetic; no run was that long. Python's `ssl` has no call that sends a KeyUpdate.

## Options

Only the last two were built.

| Option | Assessment |
|---|---|
| `SSL_key_update` through ctypes | Needs the private layout of CPython's SSL object, and a dynamically linked OpenSSL. |
| ChaCha20-Poly1305, which has no such limit | Python 3.11 cannot select TLS 1.3 suites. |
| A second handshake on the same socket | Not standard TLS, and it needs our own binding between the two sessions. |
| Close the connection at the limit | Loses queued frames. A group's connections all reach the limit at about the same time. |
| **Dial a new connection, then drain the old one** | Loses nothing, and works on any `Network`. |

## Decision

- The worker that dialed a connection replaces it after 128 GiB of frames in both directions, about every 8 nights.
  Only the dialer does it: traffic is symmetric, so both sides would otherwise dial at once.
- A request marker and a response marker end the two directions. The dialer closes when the response arrives. With a
  plain `close` in place of the markers, the test for lost frames fails.
- Frames of the two connections can overtake each other. The mesh never promised an order across connections.
- Every connection closes before it has sent 256 GiB. That covers a connection that cannot be replaced, and those of
  clients and coordinators. It is an ordinary broken connection, which the fault tests show to cost only time. A
  worker's connection to a coordinator is its incarnation, so it is not replaced early: it carries only control messages
  and records, and 256 GiB would take 30 days at 100 kB/s.
- A coordinator replaces its HTTP connections to etcd after 32 GiB, once their requests have ended. The connections
  between etcd members are etcd's own, and were not examined.

## Measurements

On a shared 32-core virtual machine, over loopback:

- Counting bytes: `benchmarks/mesh.py --workers 6 --hops 1500 --payload-bytes 64` took 27.0, 26.6 and 26.8 µs per frame
  before, and 27.7, 26.8 and 29.2 µs after, in alternating runs.
- With the threshold lowered to 1 MiB, a job of 40,000 rows on 10 workers drained 225 connections in 4 passes and was
  verified. It ran at 60,500 row-passes/s, against 63,400 without replacements. Each ran once.
