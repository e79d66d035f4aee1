# A tournament whose minima stay in F_p

**State:** a job that the inventory's uplinks limit gets this tournament, with *leader masks*. All other jobs keep the binary one. The form with *shared masks*
lost everywhere, and is in `experiments/shared_masks.patch` with its rank tests.

Later changes are in [standby.md](standby.md), [full-uplinks.md](full-uplinks.md), [fewer-bytes.md](fewer-bytes.md) and [next-job-masks.md](next-job-masks.md).

## Problem and roofline

No operator may run more than T workers of a group, so the main job has at least ten sites, and nine tenths of its traffic crosses their uplinks.
At 10 Gbit/s per site, each kB per row-pass costs 0.27 h of a full link. The measured 15.3 kB with value masks take 4.1 h. The targets are 3.6 h at
0.9 of the link, 11.5 kB on the wire, 100 GB of masks per worker, and 12 h of preparation.

Per row, an F_p element costs 22.9 B as a reply and 20.6 B as a dealing. A bit costs 0.72 B and 0.64 B, and a gate 1.48 B with its pads. The binary
tournament pays per bit for a dealing, a subtraction, a comparison and a selection. This one pays for a dealing and one gate, and selects with two F_p dealings.

| Part, by formula | Bytes per comparison | Per row-pass |
|---|--:|--:|
| Open `m`. A shared mask needs a fresh pad, for 3.7 B more. | 22.9 | 1,440 |
| Deal 39 bits | 25.1 | 1,580 |
| 38 gates | 56.1 | 3,530 |
| Open the flipped sign, and deal two elements | 42.0 | 2,610 |
| Label bits, their conversion, and the sums | | about 1,950 |

## Counted costs

`python -m experiments.tournament_costs` counts the payload of the workers' programs: n = 150, T = 15, k = 64, d = 32, 16 bits, and slices of four periods of the
rotation code, as at 12 GiB. The price is `ROUND_TRIP_PRICE_BYTES` in `mpc/masks/comparisons.py`, from which each round chooses its comparator.

| Masks | Bytes per row-pass | With S = 23 | With one period | Hops | Preparation, bytes | With S = 23 | GB per worker | With S = 23 |
|---|--:|--:|--:|--:|--:|--:|--:|--:|
| Value | 14,843 | 16,280 | 15,398 | 278 | 22,436 | 25,548 | 93 | 106 |
| Shared | 11,447 | 12,545 | 11,860 | 359 | 35,318 | 40,037 | 204 | 221 |
| Leader, ripple: price 0 | 11,113 | 12,127 | 11,373 | 611 | 37,480 | 42,450 | 84 | 88 |
| **Leader, price 2**11** | **11,188** | 12,213 | 11,599 | 361 | 37,480 | 42,450 | 84 | 88 |
| Leader, price 2**15 | 11,473 | 12,529 | 11,808 | 267 | 37,480 | 42,450 | 84 | 88 |

For the whole job, with its last pass, updates, frames and partly filled objects, `plan` gives 11,119 B, 38,466 B and 86 GB; with S = 23, 12,147 B, 43,225 B and 90 GB.
The full-size run of value masks sent 3.4% more than counted. That **predicts** 11.5 kB, with no margin. The preparation is predicted at 10.4 h of a full link, or 11.5 h at
0.9 of it. With S = 23 it is 11.7 h and 13.0 h, which misses the target. Nothing was run at full size.

## Measurements

### Real processes

`experiments/mask_forms/compare.sh` on an idle machine: 10 sites of 2 workers, T = 2, S = 3, 30 ms, 16 Mbit/s per site, 36,000 rows, k = 64, d = 32 and two passes.
Six clusters ran at once, on 5 cores each, at under 40% of their CPU. All finished jobs were verified. The preparation had no cap.

| Fault | Version | Seal to end, s | Bytes per row-pass | Uplinks used | Preparation, s and bytes | MB per worker |
|---|---|--:|--:|--:|--:|--:|
| 5% paused | 1244745 with masks | 153; 161; 172 | 26,000 to 33,000 | 0.64 to 0.72 | 17; 14,900 to 16,200 | 10.2 |
| | Leader masks | 89; 90; 97 | 13,100 to 13,600 | 0.53 to 0.55 | 40; 43,100 | 11.5 |
| A site cut off too | 1244745 with masks | Unfinished 200 s after the upload began | | | | |
| | Leader masks | 115; 118; 119 | 12,500 to 14,100 | 0.43 to 0.49 | 42; 43,100 | 11.5 |

That is 1.8 times the rate, and at least 1.58. It includes the [scheduling of saturated links](site-rates.md), which removed most of the release's repeated runs. The uplinks
are far from full, because a site has only about 3 runs at this scale.

An earlier series at 40 Mbit/s and 40,000 rows separates the parts. Its timeout was too short, so only one of three rounds with 5% paused finished for most forms, and none with a site down.

| Version | Seal to end, s | Bytes per row-pass |
|---|--:|--:|
| 1244745 | 69; 72 | 20,100; 21,600 |
| Value masks | 63; 67 | 18,500; 19,700 |
| Shared masks | 52 | 14,100 |
| Leader masks | 53 | 13,500 |
| Leader masks, price 2**15 | 52 | 13,200 |
| Leader masks, ripple | Unfinished | |

### The queueing model

`python -m experiments.tournament_model` runs the production agreement and step sizes for 150 workers on ten sites with 10 Gbit/s and 30 ms. These are **predictions** of one
pass in seconds, from one seed, with 15 of 300 workers paused for 5 s at a time. The window allows about 680 s. With a site down, a stalled group leaves its uplinks to the other.

| Case | Value | Shared | Leader | Ripple | Price 2**15 |
|---|--:|--:|--:|--:|--:|
| S = 15 | 721 | 577 | **552** | 576 | 565 |
| S = 15, pauses of 60 s | 793 | 631 | 629 | | |
| S = 23 | 802 | 618 | **607** | | |
| S = 23, a site down | 646 | 568 | 552 | 618 | 531 |
| S = 23, a site lost after 100 s | 699 | 577 | 576 | | |
| The same with pauses of 30 s | 1,048 | 882 | **880** | | |
| S = 23, a site at a tenth | 916 | 768 | **728** | | |

With leader masks and S = 15, the uplinks are 0.93 full, and 1,124 slices take 1,133 runs. No batch ran out of spare leaders. The last two cases miss the window with every form.
I expected shared masks to win under faults. They did not, because a further run costs a saturated link about as much as waiting does.

### Where CPU is the limit

`benchmarks/local_work.py --rows 15600000`, extended to these forms, gave one worker's CPU seconds for a batch, without the transport.

| Machine | Value | Shared | Leader |
|---|--:|--:|--:|
| Beside 27 other processes on 32 cores; best of 3 | 8.1 | 8.6 | 9.8 |
| Overloaded; one run | 9.0 | 10.4 | 13.7 |

Leader masks add the combination of the tables and their checks, and the leader's work on its corrections. The transport saves a quarter of its bytes, which is less.
So `planning/mask_choice.py` takes them only below 80 MB/s per engine, where the slower of these figures still wins. A cluster without listed uplinks is unchanged.

## Design of leader masks

| Question | Choice and reason |
|---|---|
| Corrections for the bits, or for the value? | The first design stored the XOR of the bit pads and a code word, 21 B per comparison. It had to fold them into the ripple's reshares, and had no shallow form. Now the pads *are* the word, and one offset in F_p aligns `a b` with it. That takes 14 B, and any comparator works. It costs the preparation one subtraction, 12%. |
| How does the flip become a bit? | It is added to the word's top bit, so the preparation needs no second conversion. The batch opens the last gate's product instead of resharing it, and the leader adds its own top bit. |
| The pad of `m` | A mask has one run, so the pad is stored too: a table of degree 80, times the polynomial that is zero at the slots. It saves 260 B. |
| Which leaders hold a mask? | A worker stores the object only if its own run has finished. The inventories then need no further bitmap, and any quorum has enough leaders. |
| Spare leaders | 128 slices for 150 leaders. With 120, the preparation would take 12.3 h at 0.9 of the link. |
| Combine the tables per run, or per batch? | Per batch, so the existing checks of stored shares apply. Per run would save at most half of their memory. A masked batch needs 2.8 GB, against 3.1 GB without masks. |
| Objects | One period each, so a preparation needs 1.1 GB. A batch consumes whole objects, so all batches but the last are full: 36 objects per pass, where equal batches would need 40. |
| Lanes | Batches for 8 lanes have one period, and send 4% more. A job is sized for no more lanes than its uplinks need. |

## Evidence

| Claim | Check |
|---|---|
| Exact | 2 to 64 values up to the widest, with ties and extremes, both comparators, pauses, lost frames, and the rotation code at 50 bits. Whole jobs in the simulation, and on real processes with engines. |
| The error bound | Coordinates with extreme truncation errors and carries, for both codes |
| Corruption | The campaign has the preparation and the batch. The checks of retained values, of new and of stored corrections, and of the combined pads are each shown to be necessary. |
| The stored epoch | No leak to T = 2 leaders beside an honest one with dependent pads, or to an anchor and a leader. Leaks if an anchor uses its own set, and if one further leader's openings become known. It is linear, so this is a proof for those sizes. |
| A preparation and a later batch together | No leak to their leader in either field. Leaks without the pad of `m` or of the top bit, and with a `v` of degree D. |

The comparison multiplies its masks, so a plain rank test does not apply. The tests fix the slots that a leader opens, derive the only masks that give them
from each set of secrets, and compare the spans of the views. Gates are not linear either, so equal spans are evidence there and no proof. The proof is by
steps: for given values, `(a, b, v, w)` and the five decoded values determine each other, and every other step is a reshare. The joint tests have words of 4 bits, and [T up to 2](fewer-bytes.md#tests).
In GF(2^8) they omit the checks of shares, whose pads were most of the rank and so of the time.

## What failed, or was not built

| Option | Result |
|---|---|
| Shared masks in 100 GB | Not found. The bits alone take 76 GB, and the flip 61 GB. Compact forms that the leader unpacks would add 2.3 kB. |
| Keep value masks, and reshare the difference and the sign | No more disk, but about 4.5 kB more, which exceeds the gain |
| Stored products of the label masks' bits | About 210 B less, for 10 GB more. With S = 23 that would reach the disk budget. Not built. |
| Store the gates' pads too | About 290 B less, for 12 GB more. The pads' layout would have to be known before the batches are. Not built. |
| Send the public sign of a shared mask once per site | About 1 kB less on the uplinks, through relays that can pause. A leader mask's sign is not public. |
| E = 0 | Refused. It would need two computations with separate leaders. |
| A zero `a` | Its probability is 2**-61, but a night has 8e11 comparisons. The leader abandons the preparation. |
| Delete value masks or their compact form | They still win where CPU is the limit, with E = 0, with wide scores, with under about 10 h of preparation, and on small disks. |

## Limits

- A preparation waits 45 s for a silent worker after the others have finished. Under longer pauses its objects lack those workers, and are replaced if more than S / 3 do.
- A batch whose spare leaders were used for pauses is repeated without masks if it then loses a leader.
- A job chooses its form once. `plan` assumes that the cutoff leaves enough time.
