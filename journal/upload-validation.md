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
| Staged shares on fewer than Q workers | The client stores them again after 5 s; a closed job waits 10 minutes in total | Repair: it would spread unchecked shares and blame workers for the holder's error |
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
slot, and one starts while a whole slot is free, so up to nine run. I did not combine uploads in one attempt: an invalid
one would fail it for all, and they may be on different workers.

tests/coordinator/test_small_validations.py simulates 18 one-row uploads on 4 workers with 50 ms between them. All are
acknowledged after 4.4 s, against 9.2 s with whole slots. This was not measured on the 50 machines.

My first scenario had the same latency on every link, and showed no gain: three serial transactions per upload set the
time. With 20 ms, it acknowledged no upload in 120 s. Every request refreshed the metadata view in turn, so the queue
outgrew the clients' timeout. Waiting refreshes now share one read, and that scenario takes 25 s.

## What the tests found

- Under rotating pauses, 3 simulated schedules abandoned a validation after 8 s. At first, attempts omitted every
  worker without the staged share, but a paused worker receives it from the client when it resumes. The client keeps
  those writes open during the validation, so the first attempt now includes every worker. Including only the silent
  ones still failed one schedule, in which the worker had just resumed and its share was in flight.
- `job retry` after a failed check reused the stored totals that had caused it. A retry now discards uncommitted results.

## Limits

- The duplicate digest depends on the row order, and uploads stored by 0.1.0 have none.
- A holder that stores a blocked segment again after the cutoff could store other valid rows; the service cannot tell.
  Forbidding that would lose complete uploads, and a comparison on shares needs the shares that are missing.
- An unacknowledged upload is not copied to the workers. If the metadata is lost after the cutoff, it is refused.
