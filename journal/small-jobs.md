# Small jobs: idle waits and start-up

## Problem

The demo took about 4 s, of which the job itself took 1 s. I timed each phase of `simulate_holders` on 16 cores of a
shared machine, with the CPU time of the client and of its children. The jobs have 4 holders and 3 iterations; the two
larger ones have 10,000 rows, d = 32 and k = 64. One run each, before any change and without bytecode caches:

| Seconds | Imports | Spawn | Readiness | Create and upload | Seal to end | Download | Compare | Stop |
|---|---|---|---|---|---|---|---|---|
| Demo, 12 workers | 0.88 | 0.70 | 0.80 | 0.42 | 0.99 | 0.24 | 0.50 | 0.17 |
| 12 workers | 0.85 | 0.66 | 0.58 | 0.54 | 2.49 | 0.22 | 0.50 | 0.15 |
| 24 workers | 0.55 | 1.04 | 0.77 | 0.72 | 6.82 | 0.44 | 0.75 | 0.25 |

From the seal to the end, the workers used 9.5 to 13 cores, so that phase is computation. Readiness was idle.

## Changes

Each commit ran the demo's job three times, alternating with its parent, with bytecode caches.

| Change | Phase | Before, s | After, s |
|---|---|---|---|
| OpenBLAS threads do not busy-wait in the CLI | Imports, CPU time | 2.0, 1.8, 1.8 | 0.4, 0.4, 0.4; no gain in wall time |
| A heartbeat as soon as the mesh is connected | Readiness | 0.58, 0.68, 0.60 | 0.27, 0.26, 0.26 |
| A worker gets its peers as soon as it connects | Readiness | 0.27, 0.26, 0.26 | 0.26, 0.28, 0.18 |
| Readiness is polled every 20 ms, not 100 | Readiness | 0.26, 0.28, 0.18 | 0.07, 0.10, 0.11 |
| `gc.freeze()` in workers and coordinators | Stop | 0.15, 0.15, 0.17 | 0.05, 0.07, 0.09 |
| One set of connections per holder for all iterations | Compare | 0.43, 0.45, 0.45 | 0.27, 0.31, 0.35 |
| The job status poll interval grows by 3% per poll, not 100% | Seal to end | 1.61, 1.41, 1.39 | 1.55, 1.11, 1.23 |

The third change showed no clear gain by itself. It removes a wait of up to 0.25 s, and the fourth was measured on top
of it.

Whole commands, on 12 workers, alternating, at a load average of 20 to 45. There was time for only two runs after the
changes, and for none with 24 workers.

| Command | Before, s | After, s |
|---|---|---|
| `--help` | 0.14, 0.17, 0.17 | 0.18, 0.23 |
| `demo` | 3.91, 4.56, 4.23 | 3.49, 3.66 |
| `simulate`, 10,000 rows | 4.70, 5.24, 5.93 | 5.02, 4.51 |
| `cluster up --detach` | 1.77, 1.65, 1.66 | 1.50, 0.95 |
| `job create`, `upload`, `job seal`, `job wait`, `download` | 5.05, 5.38, 4.71 | 5.30, 4.84 |
| The same five, user CPU time | 8.5, 8.6, 8.8 | 2.3, 2.1 |
| `job status` | 0.68, 0.57, 0.36 | 0.49, 0.53 |
| The same job through the Python client | 2.76, 2.50, 2.51 | 3.09, 2.76 |

A job on a running cluster did not get faster. The client's runs were slower; the noise is as large as the difference.
One earlier pair, at a load average near 75, was also slower after the changes: demo 7.3 against 8.0 s, client 5.3
against 6.5 s.

## A race that the waits had hidden

Once readiness took 0.1 s, it could precede the coordinator's reconciliation of lost metadata. The first state change
was then repeated, and its refusal was reported as an unknown outcome. A recovery test failed in two of three runs under load. A
coordinator now lists no ready worker while it reconciles with a quorum.

## Not changed

- I expected circuit construction to matter. It takes 0.12 s once per worker, and 2 ms for each later pass and update.
- A client's first download takes 0.12 s and its second 0.015 s. The difference is 13 TLS handshakes, whose key exchange
  group follows the host's configuration (`transport.md`).
- `job status` imports numpy, through the client and the framing.
- `cluster down` took 1.6 to 2.0 s, against 0.1 s for a temporary cluster. It waits until init has reaped the detached
  processes, which is the probable cause.

## Against release 0.1.0

`benchmarks/job_phases.py` times each phase, and runs on both commits. Medians of three alternating runs on an otherwise idle 32-core
machine, with 4 holders. The two later commits ran in separate series, each against the release.

| Seconds | `32210c0`, both series | `a551b50` | `18be36c`, with [merged validations](upload-validation.md#merged-attempts) |
|---|---|---|---|
| 12 workers, 2,000 rows: upload | 0.27, 0.23 | 0.77 | 0.69 |
| A further upload of one row | 0.03, 0.03 | 0.15 | 0.17 |
| Seal to end | 1.32, 1.33 | 1.30 | 1.37 |
| 24 workers, 10,000 rows: upload | 0.42, 0.38 | 1.38 | 1.19 |
| Its CPU time in the service | 1.2, 1.2 | 19.7 | 8.1 |
| `demo` | 3.7, 3.3 | 5.1 | 4.5 |

I expected polling intervals and timers, and found none that mattered. The job itself is as fast as the release's. The loss has two causes:

- A validation is 66 to 85 hops at these sizes, and each costs every worker about 2 ms. That is the 0.12 s of a one-row upload.
- The native transport held the GIL during TLS handshakes, which the `ssl` module had released. The demo's four holders are threads, and
  connect to 13 peers in each of three phases. Releasing it took these phases from 1.9 and 1.9 s to 1.3 and 1.3 s, on a loaded machine.
