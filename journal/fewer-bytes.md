# Where the bytes of leader masks go, and which could be removed

## Problem

The main job was predicted at 11.5 kB per row-pass on the wire at S = 15, with no margin. At S = 25, the default for ten sites, `plan` gave 12.2 h of preparation and 3.6 h after the cutoff.
The targets are under 12 h and under 3.6 h. Every figure here is **counted** from the workers' programs or **predicted**. [The measured ones](full-uplinks.md#measurements) are of 20 workers.

## Bytes by step

These are payload bytes per row at n = 150 and T = 15, for slices of four periods, without standby. The steps' rows are before the packing, which the row of the pads includes.

| Step of a pass | S = 15, before | Now | S = 25, before | Now |
|---|--:|--:|--:|--:|
| Open `m` | 1,444 | 1,444 | 1,598 | 1,598 |
| Deal its word | 1,583 | 1,583 | 1,751 | 1,751 |
| Gates: replies and dealings | 3,383 | 3,383 | 3,742 | 3,742 |
| Open the flipped sign, and deal two elements | 2,600 | 2,600 | 2,877 | 2,877 |
| Labels to F_p, and their digits | 1,663 | 1,315 | 1,841 | 1,455 |
| Totals | 72 | 72 | 80 | 80 |
| Pads, checks and seeds, less the packing | 209 | 171 | 341 | 293 |
| **Sum** | **10,954** | **10,568** | **12,229** | **11,795** |

A preparation at S = 25 had 43,919 B: 21,700 for the adders, 9,000 for coordinates, pads and tables, 5,600 for the corrections in F_p, 5,600 for those in binary, and 2,000 for the label masks.

## Changes

| Change | Own gain at S = 15; 25 | Applies to |
|---|--:|---|
| The label bits and their products are reshared only as parts | 360; 405 B of a pass | Every pass with [triple products](triple-products.md), also without masks |
| The packing covers all parts of a frame, instead of the first | 26; 29 B of a pass | Leader masks |
| The subtraction of a preparation opens its bits as it goes | 998; 1,129 B of a preparation | Leader masks |

**Parts.** A row had eight reshares at degree D, whose results served only as factors of the digits' entries. Two parts have at most the product degree less D, which leaves room for a public selector of degree L - 1.
So the sum over the parts of `selector * bit * product` is one polynomial with the right product in every slot, and one reply serves all parts. The one-hot entries follow from the products by inclusion and exclusion.
Triple products are now also chosen for 37 clusters.

**The subtraction.** The leader may learn `v - x`. With `t = v_i + x_i`, its bit `o` determines the next borrow as `x_i + (t + 1)(o + x_i)`. So a step opens the next bit, where it used to reshare the borrow,
and the final opening of 20 bytes per unit disappears. The leader retains 39 small arrays instead. The stored format is the same.

| `plan` for ten sites with 10 Gbit/s, 5% paused | S = 15, before | Now | S = 25, before | Now | Target |
|---|--:|--:|--:|--:|--:|
| Payload after the cutoff, kB per row-pass | 10.9 | 10.5 | 12.2 | 11.7 | |
| On the wire: less standby, times the measured 1.07 | 11.5 | 11.1 | 12.2 | 11.8 | 11.5 at S = 15 |
| Hours after the cutoff | 3.2 | 3.19 | 3.6 | 3.49 | 3.6 |
| The same with a site down | | | 3.82 | 3.70 | 4 |
| Hours of preparation | 10.5 | 10.4 | 12.2 | 11.9 | 12 |
| GB per worker | 86 | 86 | 91 | 91 | 100 |

The shorter start and update then gave 3.15, 3.44 and 3.65 h. The preparation's margin is 0.6%, which is far less than the error of `plan`. That omits standby, which also applies to preparations.

## Rejected

The counts are on paper, per row-pass at S = 15.

| Option | Saving | Reason |
|---|--:|---|
| One dealing per bit of the comparator, as in the new subtraction | 1,550 B | It needs the opened difference, which is the secret here. With a masked borrow, the gate has rank 2 between the leader's values and the shared ones. |
| Two bits per step, from dealt products of the leader's bits | None | Rank 6, so 4.7 B per two bits instead of 4.2 B |
| Eight dealt bits per byte | 800 B | Every linear form of a product in GF(2^8) has rank 8, so the lanes cannot be separated. |
| One F_p dealing per minimum, by flipping the difference before it is opened | 1,280 B | The flip times a difference exceeds the product degree, and that reshare costs more than twice the saving. |
| Publish the sign under a private pad, instead of dealing it | None | 52 bits to 149 workers against 61 bits to 134. It needs relays within the sites, and 2.7 kB more preparation. |
| Store the rows as two parts, so that the digits have two instead of three | 220 B, after 110 B for resharing the rows once per job | Further stored objects, with their own repair. Not built. |
| Three digits of four values | None | Seven parts each: 1,720 B instead of 1,315 B |
| Drop the guard bit, by opening the adders' low bits to the leader | 130 B | They reveal the truncation error, which depends on the coordinates' top bits. |
| Open the last gate of a comparator instead of a further product | 90 B | The group then lacks the sign in binary, unless a mask also stores its flip as a bit. Not built. |
| Add the slots in the first reshare of the totals | 18 B | A slice would have three results, and each standby follower needs them all. |
| Give the seeds of silent followers to those that reply | None | A run outlasts a pause, so those followers are its margin for the next ones. |
| Open `v` XOR `x` instead of their difference | 11% of a preparation | 16 GB more per worker, which exceeds 100 GB at S = 25 |

So a comparison stays at 146 B. Its bits cost two dealings and a reply each, and I found no exact form with less.

## Tests

The joint rank tests of a preparation and a tournament had T = 1 and one slot, since those of shared masks were deleted. They now also run with T = 2, where both colluders lead and one is an anchor, and with two slots.
In F_p both attempts are in one view. In GF(2^8) each attempt has its own, because a joint view took up to 207 s on a busy machine; it showed no leak either, before the new subtraction.
The controls are a stored pad that two leaders use, a `v` without its top coefficient, and the top bit without its pad. No test has T = 2 and two slots at once.

My first control of the new subtraction found no leak without the pad of its second bit. That step multiplies only guard bits, which are the same for all inputs of the test. The control now omits the pad of the third or the fourth.
