# Moving retained results to another shape

## Problem

A [change of the groups](reconfiguration.md) must keep every download identical, and make the old disks useless together with the new ones. The existing transfer needed two
disjoint groups with equal n, T, S and L. Labels are the bulk: a week of the nightly job has 126 billion slots of four label bits, in 363 GB of shares. They are packed 4 L rows to a polynomial, so another L moves every row.

## The protocol

The byte counts are for n = 150 and L = 52, per slot of four label bits. Only the last option was built. The others are counted.

| Option | Bytes | Assessment |
|---|--:|---|
| Each sender deals its Lagrange term of every value in the new layout | 390 | Any layout, but the senders must be agreed first, and a week would send 49 TB. |
| Each sender deals L' of its shares as one polynomial | 7.5 | It needs an agreement among the receivers. It transposes rows and slots, so a client would have to undo the permutation of every earlier change. |
| Holders download and upload their labels again | 5.8 | Every bank would have to act, and nobody may download the state of a warm start. |
| **The stripe code, with kings that encode in the receivers' code** | 7.6 | Two hops from any quorum, and the layout of a new job. Download, repair and warm start need no second format. |

The stripe code commutes only with a map that treats all columns alike. Holders' boundaries are irregular, so each segment is padded to periods of `lcm(4 L, 4 L')` rows. With L = 52 and 47 that is
at most 9,775 rows of a segment's 206,336. The map moves bits between lanes, so it is only F_2-linear, and the stripes are bit-transposed as in a reshare.

With E = 0, the older transfer carries check polynomials, because the kings' answers have no syndrome. Those are combinations across all elements, and do not commute with this map.
But results have degree D, not the product degree. So the first hop is that of a repair, and one stripe fewer gives the second hop a surplus answer. Every valid group has that stripe: `Q - T >= T + 1`.

The masks of the receivers' check cannot travel with the values. The map of labels keeps four bits of a byte, and that of centers repeats one slot, so neither leaves a mask uniform.
They take two further hops of a few hundred bytes.

A member of both groups has one position and one session, and the task lists each receiver's position. Two sessions in one worker would have needed a receiver in every frame's header.

## The record

| Option | Assessment |
|---|---|
| Rewrite the commits | A record never changes under its name. Reconciliation would see conflicts, and a worker could serve either sharing. |
| A second set of commits | A job's transfer would not be atomic. |
| **One record per job and shape** | Names follow from the iteration, the kind, the batch and the attempt, so it stores only runs of attempts. |

A client names the record in each read, so one download never mixes two sharings, whichever configuration a worker has. The transaction also rewrites the job's unchanged record, which makes each view reload the job.

Nothing repairs the new objects before their shape is in effect. Requiring Q present copies of each would never end under rotating restarts, because each attempt misses another worker.
So a job counts as transferred if at most S members are known to lack an object, and enough hold it for a repair. Otherwise that object is transferred again, and the record gets a further version.
The old shares are deleted only when Q members hold each new object at one time.

One coordinator drives all transfers, and keeps unfinished jobs in memory. Its loss repeats them. Stored partial results would save at most the few minutes of one change.
It does not exclude workers or discard their inputs, since those actions belong to each group's lease. It omits workers by the usual sweep, and ignores the shares of the named ones.

The working centers of earlier iterations are not transferred, because nothing reads them.

## Measurements

[Performance](../docs/performance.md#reconfiguration) has the medians. The commands were:

```sh
python benchmarks/result_transfer.py --old-workers 12 --old-threshold 1 --rows 600000 --workers 16 --privacy-threshold 2 --fault-threshold 2
python benchmarks/result_transfer.py --old-workers 48 --old-threshold 3 --old-group-size 24 --rows 6000000 \
    --workers 60 --privacy-threshold 4 --fault-threshold 5 --group-size 60
```

| Size | Whole command | From the target to the shape in effect | Deletion and the rest |
|---|---|---|---|
| 600,000 rows | 9.4, 9.0, 8.8 s | 4.7, 4.6, 4.6 s | 3.0, 3.1, 2.9 s |
| 6,000,000 rows | 37.3, 35.0, 41.6 s | 28.5, 27.7, 33.0 s | 6.9, 6.0, 7.2 s |

The traffic was 1.5 times the old and new shares together. In the larger runs the workers used about 20 of the 32 cores, with four attempts at a time in the whole cluster. The limit is now four
per sending and per receiving group, so that it grows with the cluster. That does not change either run, each of which has one receiving group. Nothing was tuned further: a change happens a few times a year, between jobs.

## What went wrong

- The first merge kept a transfer that only the store had, since nothing is deleted on its behalf. But the objects of an unconfirmed version 1 are deleted once version 0 is in effect,
  and a restored snapshot then made version 1 the latest. Downloads failed for good, although the right shares existed. A reconciliation now drops it. Reading found this; the random schedules had not.
- Two requests still used the old groups of a replaced job. A repeated upload failed with an internal error if the group count had fallen, and admission kept reserving disk for the iterations of a cancelled job.
  Sending every request to finished, failed and cancelled jobs after a change found the first.
- The corruption campaign never ended. A worker that only receives has no array in the stage `read`, and the campaign draws until each stage and role has had an error.
- The first negative controls had no colluder among the senders, and the audit could not build their inputs.

## Not done

- The rank test at n = 150 covers only F_p. Those of labels have up to 6 workers per group.
- No transfer has run between separate machines.
