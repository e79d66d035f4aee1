# Nearest-center selection

## Problem

Each row needs the index of the lowest of 64 exact 37-bit scores, with ties to the lowest index, and nothing opened.

## Where to compare

Derived costs per row, with an AND at 1.6 bytes and an F_p product at 51 bytes, all workers together.

| Option | Cost | Why not |
|---|---|---|
| Open the distances (SecFC) | 1.6 kB, measured | Reveals the rows: `alternatives.md` |
| Tournament in F_p: convert each difference for its sign, convert the sign back, select by a product | The same 63 conversions, plus about 400 B per comparison in place of 120 | Also six conversions in sequence |
| Most significant bit first, keeping a flag per surviving center | 3 ANDs per bit and center | Against 2 |
| Four-way rounds with a sum-of-products select | 7 w gates per 3 eliminations | Against 6 w |
| **Convert all scores once, then a binary tournament** | 27 kB + 8 kB | Chosen |

## The comparator

The baseline used a ripple comparator: 37 gates at depth 37, so 456 of a batch's 563 hops were argmin. On 300 local workers
argmin took 202 s per worker for 16% of the bytes (`baseline.md`).

| Comparator, 37 bits | Product gates | Depth | Status |
|---|---|---|---|
| Ripple | 37 | 37 | Baseline |
| Generate/propagate tree | about 3 w | 7 | Derived |
| Binary tree of (is equal, bit at first difference) | 2 w | 6 | Derived |
| Radix 4 of the same | about 49 | 8 | Derived |
| **Two-level scan with growing runs** | 42 | 9 | Built |

My first plan was to fuse the first round into the conversion, keep ripple in the second, and use trees in the rest, for 3
to 6% more bytes. Two observations made that unnecessary:

1. `left > right` is the bit of `left` at the first differing position. A leaf then needs no AND at all.
2. A sum of products costs one reshare, like one product. A run of m bits needs m - 1 ANDs for its prefix equalities and one
   gate for its result.

Runs are scanned side by side and then combined by the same scan. Later runs are longer, because the second scan reaches them
later. A batch fell from 563 to 227 hops for 1.2% more bytes.

The conversion's adders needed no such work. With ripple adders, sum bit i has depth i at every level of the network, so
scheduling gates by AND depth pipelines all four levels into 40 layers.

## The division

Restoring division with ripple subtractors took 1,174 hops per update. Sklansky subtractors take 342, and 9.1 MB per worker
in place of 7.2. The update is bound by hops: about 5 s on 150 separate machines.

## Not done

Four-way rounds for the last 16 candidates would save about 32 hops for 0.5 kB. The predicted gain is 2.5% on separate machines.
