# Committing to an upload's shares

## Problem

A worker that had lost a staged share accepted another under the same name. Take a group of 4, in which workers 0 to 2 hold a
segment at the cutoff. If worker 2 loses its share and worker 1 is down, the holder can give workers 2 and 3 shares of other rows
that agree at worker 0. With the new check removed, both cases of `tests/coordinator/test_upload_commitment.py` end in a job
that succeeds with the other rows.

## Options

| Option | Decision |
|---|---|
| Workers refuse shares of a closed job | No: a worker with an empty disk does not know that the job is closed. |
| The coordinator stores every digest | No: 150 digests for each of 4,096 segments are 20 MB in one record. |
| The encoding id is a hash of the digests, and a worker checks a share when it arrives | My first design, and not sufficient. The holder commits to worker 3's share of the other rows, and sends it late. A repair from workers 0 and 3 then gives worker 2 the other rows, and no request is involved. A worker also does not know its position until it has a plan. |
| The same id, checked when a validation reads the share | Chosen. It covers stored, repeated and repaired shares, and replaced workers. Two quorums share at least D + 1 positions, so only one polynomial can match Q digests. |

A digest needs a salt. Given a guess of the rows, T shares determine all others, so an unsalted digest would confirm the guess.
A repaired worker needs its salt and all digests, so both are part of the staged object, as evaluations of polynomials of degree at most D.
The repair needed only the larger size. The argument for privacy treats SHA-256 as a random oracle, because the salts are linearly related.

The holder chooses both inputs of a collision, so an id of 128 bits would cost it only 2^64 hashes. An object name has room for 176.

A mismatch is a failed check that names its own worker. The next attempt omits that worker, and the upload is refused if no quorum
remains. Treating the share as missing would repeat its repair forever.

## Cost

At n = 150, T = S = 15 and 32 features, a full share grows by 0.46%, and a worker checks it in 1 ms.

The table has one client's upload of 2 million rows to 150 local workers, from the scan to the last receipt. Runs with and without the commitment
alternated. The load average was 81 to 156 on 32 cores, so the rates vary widely.

| Variant | Rows per core-second, with | Without | Peak MiB, with | Without |
|---|---|---|---|---|
| The client appends each commitment to its share, which copies the segment | 129,000; 141,000; 129,000 | 243,000; 213,000; 193,000 | 1,100 | 1,071 |
| The commitment is in the request's header, and the worker appends it (chosen) | 183,000; 210,000; 175,000 | 251,000; 215,000; 386,000 | 969 | 973 |

SHA-256 ran at 1.3 GB/s per core with the SHA extensions, and BLAKE2b at 0.8 GB/s.

## A faster hash

The rates above vary more than the commitment can explain, so `experiments/commitment_hashes.py` times the hash inside the same
upload. It uses one cluster and one client process, whose connections are already open. The variants alternated, at a load average of about 100.

| Hash | Rows per core-second | CPU seconds in the hash | CPU seconds of the upload |
|---|---|---|---|
| **SHA-256** | 288,000; 269,000; 263,000 | 1.18, 1.32, 1.27 | 6.94, 7.42, 7.59 |
| BLAKE3, from the `blake3` package | 262,000; 288,000; 279,000 | 0.68, 0.66, 0.68 | 7.63, 6.96, 7.16 |
| None | 333,000; 306,000; 305,000 | 0 | 6.00, 6.53, 6.56 |

SHA-256 takes 17% of the client's time, and the unchanged code meets the target of 200,000 in this series. BLAKE3 would save at most 8%,
which is within the spread of the runs. That does not justify another compiled dependency at every bank, with a hash that FIPS 140 does not approve.

A profile without the network took 5.9 s: 2.5 s for the encoder's matrix product, 1.3 s for the commitment, 0.8 s for quantizing twice
and 0.7 s for the encoder's two copies of the rows. Outside the hash, the commitment takes 0.05 s. Two further ideas failed:

- Padding the rows as 32-bit integers halves one of those copies. Three alternating runs showed no gain: 3.5, 3.6 and 3.8 s against 5.6, 3.2 and 4.0 s.
- A universal hash such as GHASH is much faster, but the holder knows its key and can compute collisions. It was not built.
