# Uploads: validation in the service, limits per holder, lost shares

## Problem

In release 0.1.0 the acknowledgement meant only that Q workers held a file of the right size. With a faulty client, 4 of
9 jobs were wrong or failed for everybody. Interrupted uploads kept disk that nobody could see. One holder's 4,096
uploads locked out the others. Shares beyond repair showed as `paused` for ever, and repeating the upload returned the
old receipt. The computation that validates shares is in docs/protocol.md; this entry covers the service around it.

## Decisions

| Question | Chosen | Rejected, and why |
|---|---|---|
| Who holds a segment's final name | Clients write staged objects; a worker whose shares pass writes the `rows` object | Validating in place: a worker outside the validated set keeps an unchecked share under the trusted name |
| Who drives the validation | A `Staging` record makes tasks ready, like any job's; every coordinator acknowledges conditionally | The request handler: the upload dies with the connection, and a cutoff cannot know what to wait for |
| Names | A random staging id is part of each key and output name | Names from the fingerprint: a retry reuses the rejected encoding, and a delayed deletion hits the retry |
| Cutoff | The job closes, and is sealed when no validation is pending. Status says `running` at once | Status `open` until the seal, my first choice: the history checker showed that 0.1.0 promises otherwise |
| Seal request that depends on an unvalidated upload of a required holder | It waits for the verdict, and the job stays open meanwhile | Closing: an invalid verdict then fails the job for all holders. Refusing, which was built first: the outcome depended on the validation's duration |
| Staged shares on fewer than Q workers | The group repairs them, [see below](#rows-must-not-change-after-the-cutoff) | Only the client stores them again, which was built first: it could store other rows |
| Task size | Segments on exactly the same workers, within the memory limit | Consecutive segments: each may be on Q workers while no Q workers hold all |
| Deleting staged objects | Absence from the metadata suffices, checked after the inventories were read | Tombstones: unbounded, and nothing staged was ever acknowledged |
| Limits | A holder may take as much as remains for the others: uploads, withdrawals and disk | Fixed quotas: they need the holder count, and 4,096 uploads by one holder were documented as allowed |
| Lost or unreachable | Lost only if workers that answer a request sent after the read lack the shares | A timer: a slow link delays inventories for any time, and would fail a healthy job |
| Uploading lost rows again | The new manifest replaces the old one in one transaction | Withdraw first: after an interruption the job would be sealed silently without the rows |
| An uncommitted result that is lost, or is a 0.1.0 update without a release | Delete the result, so that the task runs again | Deleting later results too: they share the same values and stay valid |

The rejected options were not built, except where the table says so.

## Upload time against the number of earlier uploads

`benchmarks/upload_count.py`: one-row uploads, 4 workers, SQLite. Both commits ran at the same time, once each, on a
shared 32-core machine with a load of 15 to 20, so single values vary by about a third. Each is the median of 32.

| Earlier uploads | 0 | 512 | 1,024 | 1,536 | 2,048 | 2,560 | 3,072 | 3,584 |
|---|---|---|---|---|---|---|---|---|
| 0.1.0, no validation (ms) | 34 | 56 | 73 | 94 | 124 | 207 | 174 | 202 |
| With validation and the index (ms) | 121 | 106 | 118 | 116 | 116 | 129 | 167 | 120 |

Validation makes a first small upload about 85 ms slower. Two steps removed the growth:

1. The view reads only new manifests, and the client no longer reads the job's status. I expected that to suffice. With
   a copy in place of the validation, the time still rose from 58 ms to 120 ms at 2,048 uploads, on a rising load.
2. A profile showed about half of the coordinator's samples in plain scans of the cached manifests, which I had
   estimated at under 2 ms. `ManifestIndex` replaced them.

The scans for repair, loss and garbage still visit every object, once a second or less.

## Many small uploads

On 50 machines, 50 uploads of 320,000 rows took 94 s to validate, and a pass over the same rows 66 s, although it sends
three times the bytes. A group ran three validations at a time, whatever their size. A small one now takes a quarter of a
slot, and one starts while a whole slot is free, so up to nine run. At first I did not combine uploads in one attempt: an
invalid one would fail it for all, and they may be on different workers. [That came later](#merged-attempts).

tests/coordinator/test_small_validations.py simulates 18 one-row uploads on 4 workers with 50 ms between them. All are
acknowledged after 4.4 s, against 9.2 s with whole slots. This was not measured on the 50 machines.

My first scenario had the same latency on every link, and showed no gain: three serial transactions per upload set the
time. With 20 ms, it acknowledged no upload in 120 s. Every request refreshed the metadata view in turn, so the queue
outgrew the clients' timeout. Waiting refreshes now share one read, and that scenario takes 25 s.

## Merged attempts

Validation may cost 0.4 of a pass. It met that in bytes, but took 1.4 passes with 4 holders on 150 local workers
([checks-cost.md](checks-cost.md)). An attempt at n = 150 has 93 hops, 68 of them in the adders, however few rows it has. On a
loaded machine one worker used 2.6 CPU seconds for an attempt of 490,000 rows, of which about 0.45 built the circuit.

The roofline is a **prediction** from the declared hops, for one group of 150, at 13 ms per hop and 217 MB/s per worker:

| Rows | Validation: attempts, hops, MB per worker | Pass: batches, hops, MB per worker | Hops | Bytes | Both in series |
|---|---|---|---|---|---|
| 40 uploads of 7.5 million (the real size) | 40, 3,720, 22,200 | 25, 6,825, 68,400 | 0.55 | 0.32 | 0.37 |
| 4 uploads of 245,000, alone | 4, 372, 85 | 1, 273, about 225 | 1.36 | 0.38 | 1.14 |
| The same, merged | 1, 93, 85 | 1, 273, about 225 | 0.34 | 0.38 | 0.35 |

So the real size was within the target already, and concurrent attempts hide part of their hops. The miss was that of small uploads.

| Option | Decision |
|---|---|
| Run waiting validations as one attempt, and each alone if that fails | Chosen. It changes no stored record, and an invalid upload costs the others one attempt. |
| Bisect a failed merged attempt | Not built. It saves attempts only when an upload is invalid. |
| Smaller sets, for fewer bits and hops | Not built. Two bits save 4 hops, and raise the bytes by about a third ([range-check.md](range-check.md)). |
| Carry-save adders | Not built. By estimate they halve the hops and triple the bytes, so they would help only uploads of a few thousand rows. |
| A lookup argument with multiplicities from the client | Not built. By estimate it sends 0.6 of the bytes, but needs a table of `2**b` counts per segment, and a new privacy audit. |

Measured on an otherwise idle 32-core machine, three alternating runs, with 4 holders of 245,000 rows on 150 local workers:

```sh
python benchmarks/job_phases.py --workers 150 --threshold 15 --rows 980000 --features 32 --clusters 64 --upload-only
```

| Commit | Upload and validation (s) | CPU time of the service (s) |
|---|---|---|
| `a551b50` | 33.1, 29.0, 30.1 | 900, 790, 820 |
| `d6cc97c`, merged | 20.9, 19.2, 20.5 | 493, 466, 488 |

The second commit also has unrelated changes, among them faster decoding and local checks, so the gain is not that of merging alone. A first pass
over these rows took about 32 s and 1,000 CPU seconds in [checks-cost.md](checks-cost.md). On one machine the target is therefore
**still missed**, at about 0.5 in CPU time. That includes storing the shares and each worker's first circuit, and
does not amortize at this size. Separate machines were not measured.

My first version called a task small below a quarter of a slot. The slot follows the memory budget, which is low on a local
cluster, so two of four uploads started without the others. A trace of one worker showed that. The limit is now in bytes.

## Rows must not change after the cutoff

A closed job let the holder store a blocked segment again, and could not tell whether the rows were the same.

| Option | Decision |
|---|---|
| Refuse the new encoding, and do nothing else | No: a complete upload would be lost to S failures. |
| Refuse it, and let the group repair the staged shares | Chosen. The repaired shares are still staged, so the validation checks them. It also works without the holder. |
| Compare the old and the new encoding on shares | Not built. It needs as many old shares as a repair, and a new opening. |
| Name each encoding by a hash of its salted shares, which the workers check | [Built later](upload-commitment.md). It is the only option that covers a lost share, but the client must hash all shares, 11 GB for 15 million rows. |

There was a second way. A receipt counted while its worker was disconnected, so a holder could claim it and write that share
later. In a group of 4, a quorum could then contain only one share from before the cutoff. Inventories must now confirm D + 1 + S copies.

## Inconsistent uploads

A failed check may be a worker's fault, so up to 24 attempts omitted workers in turn, each with the whole deal. But the degree check
has Q answers, 68 more than it needs at n = 150, and they locate up to 34 wrong shares. More than max(S, 2) cannot be the workers'
fault, unless a dealer corrupted the mask, so one more hop verifies the mask first. Such an upload is now refused by one attempt.
With fewer wrong shares, the workers' reports name all of them for omission. I rejected a timeout on the seal: it would refuse
a valid upload while the attempts still search for a faulty worker.

## What the tests found

- Under rotating pauses, 3 simulated schedules abandoned a validation after 8 s. At first, attempts omitted every
  worker without the staged share, but a paused worker receives it from the client when it resumes. The client keeps
  those writes open during the validation, so the first attempt now includes every worker. Including only the silent
  ones still failed one schedule, in which the worker had just resumed and its share was in flight.
- `job retry` after a failed check reused the stored totals that had caused it. A retry now discards uncommitted results.

## Limits

- Uploads stored by 0.1.0 have no duplicate digest. The digest is a sum of row hashes, and takes 37 ns per row of 32 features.
- Small groups cannot locate S wrong shares, so they still need up to 24 attempts for an inconsistent upload.
- An unacknowledged upload is not copied to the workers. If the metadata is lost after the cutoff, it is refused.
