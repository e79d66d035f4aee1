# Stored masks

## Problem

At n = 150 and T = S = 15, `plan` counts 33.7 kB per row-pass. The adders of the conversion to binary are more than
half of that, and they do not depend on the data. The cluster is idle for most of the day.

## Computation

A mask is `r = B z` in both fields. The use opens `s * 2**(61 - w) + offset + r` and subtracts. These are the payloads
that the programs declare at n = 150, for a batch of 15 masks with no unused part. They are counts, not measurements.

| Bytes per row-pass | Default form | Compact form |
|---|---|---|
| Preparation: deal | 3,927 | 4,027 |
| Preparation: adders | 19,057 | 19,057 |
| Preparation: pack | | 1,474 |
| Use: opening and owners' deal | 3,087 | 3,087 |
| Use: unpack | | 2,497 |
| Use: subtraction | 3,987 | 3,987 |
| The rest of a pass with sums | 10,410 | 10,516 |
| Disk per worker | 13.8 | 4.4 |

With framing, the last pass and the unused part of each batch's last mask, `plan` predicts for 600 million rows and 20
iterations on 300 workers:

| Form | GB per worker | kB before the cutoff | Hours before | kB after | Hours after, with pauses |
|---|---|---|---|---|---|
| None | 0 | 0 | 0 | 33.7 | 3.6 |
| Default | 91 | 24.2 | 1.8 | 17.6 | 1.9 |
| Compact | 29 | 25.9 | 1.9 | 20.3 | 2.2 |

The hours use a link efficiency of 0.82 and a pause factor of 1.37, fitted to one run without masks on 150 machines.
Before that fit, `plan` was 17% too low without pauses and up to 26% with them.

The default form keeps the F_p part as the dealers' seeds; plain shares would take 22 bytes for no gain in traffic.
The compact form cannot use further slots, because 150 workers and 118 slots exceed the 256 points of GF(2**8). It uses
the K high coefficients, for which the stripe code already has an encoder. Packing two degree-D polynomials locally, as
`f + x**(D + 1) g`, would need no reshare, but has degree 133 where 132 is the limit.

## Measurement

**No job with masks has run on separate machines.** The gain in time at n = 150, and the share of usable masks there,
are therefore unmeasured. In a group of 150, masks have only been tested on the in-memory network. The runs below
preceded the last change of the batch size.

`benchmark --rows 150000 --holders 4 --iterations 2 --group-size 24 --worker-memory 400 --paused-workers 1
--pause-seconds 4`, with T = S = 3 and seeds 1 to 3, the three variants in turn. The pauses applied during the
preparation too. Every result was verified, and all 9 batches of each of the six runs with masks used them.

| Form | kB after | kB before | MB per worker | Seconds after | Worker CPU seconds after | Seconds before, with the upload |
|---|---|---|---|---|---|---|
| None | 28.4 to 28.5 | | | 29, 38, 19 | 253, 243, 222 | |
| Default | 21.3 to 21.5 | 16.8 to 16.9 | 50.9 | 43, 33, 13 | 260, 213, 188 | 29, 26, 18 |
| Compact | 24.5 to 24.9 | 19.0 to 19.1 | 18.6 | 50, 28, 16 | 252, 213, 199 | 35, 24, 15 |

**The times show no reliable gain.** The 32 cores had a load average of 30 to 90 from other work, and the first round
was slower with masks than without. The traffic is about 5% below `plan` in every variant, since one of 24 workers was
paused. At T = 3 the adders are short, so masks save a quarter of the traffic, not half.

## Choice of the default

The default form, because it is faster wherever it fits, and its total stays below 42 kB; the compact form's is 46.
The compact form wins once the default form covers less than 83% of the passes. `compact_masks` keeps it. An automatic
choice per job would need a record of that choice, and masks have no metadata.

## Single use

| Option | Verdict |
|---|---|
| The coordinator records each use in the metadata | Rejected. A zombie or a restored store would hand a mask out again. |
| Workers delete durably before they deal, and quorums overlap | Built. It tolerates S rolled-back disks. A simulation in which all disks are restored, as from last night's backups, used a mask twice. |
| In addition, a process uses only masks that it wrote itself | Chosen. No state of any disk brings a mask back. |

The price is that a restart loses that worker's masks. An open job prepares them again, and a running one falls back to
the direct conversion if more than S / 3 workers lack them. Snapshots of memory remain outside the model.

## Sizes and readiness

[mask-availability.md](mask-availability.md) has since replaced the rule for usable masks, here and above.

- A batch takes about 16 masks and discards the rest of the last one: 5% of the preparation in the job above. Smaller
  masks waste less, but that job already has about 8,000 per worker, and each name is in every coordinator's memory.
- Each mask has its own dealings. One seed per attempt, with an offset per mask, would save messages that are small
  beside the adders', and would tie the masks to each other.
- A finished preparation keeps its messages queued for up to 60 s, so that paused members replay them. In the
  simulation, with S of 9 workers always paused for 1, 5 or 30 s at a time, every prepared mask was used. Longer pauses
  leave masks unusable.
- **A wrong first rule:** a mask was usable if nearly all *responsive* workers held it. In 2 of 109 seeded schedules a
  batch took masks that a paused worker had yet to receive, lost its quorum at the next rotation, and stalled before it
  fell back. Now every member that was responsive in the last minute counts.
- The format follows from `expected_row_count`. A job far above it would need millions of tiny masks, so a batch takes
  at most 128, and a group holds at most 50,000 per job.

## Label masks

The conversion of the labels to F_p was 2.1 kB per row, nearly all for XORs that do not depend on the data. A mask of the default form
now also holds random bits in both fields. The figures above precede this. These are counts for a batch of 12 million rows:

| | kB before the cutoff | kB after | Total | Hops | Disk per worker, B |
|---|--:|--:|--:|--:|--:|
| 16 masks per batch | 24.17 | 17.74 | 41.9 | 268 | 14.5 |
| With label masks | 26.45 | 16.06 | 42.5 | 262 | 15.5 |
| **And 32 masks per batch**, which leaves less unused | 25.62 | 16.06 | 41.7 | 262 | 15.0 |

Per byte of disk, label masks save 1.7 kB, further default masks 1.1 and further compact ones 3.0. So the compact form has none.
Every coordinate of a label mask is dealt at random, so its preparation needs no agreement on owners.

## Not built

The use costs 16.1 kB, and 15 was the stretch goal. These are estimates.

| Idea | Estimate |
|---|---|
| Dealing the opened value without randomness | No agreement on owners, but 149 explicit shares in place of 135: 0.2 kB more. |
| The scores' lowest bit from the parity of the center's norm | 0.15 kB, or 0.5 without masks. The parity is secret, so it needs its own conversion or a new stored object. |
| Storing the one-hot vectors of the label masks | 0.3 kB, for 1.2 B more disk. |
| Resharing the label bits once for both the one-hot vectors and their parts | 0.2 kB, also without masks. |
| One stored guard bit in place of two | 0.15 kB, and one bit less for the widest scores. Its offset is unchecked. |
| Comparing masked scores in the first round, and subtracting only for the winners | Selecting both words of a winner costs 78 gates, where a subtraction costs 38. |
