# The range check of an upload

## Problem

A client that shared values outside `[0, 2**b)` changed everybody's result without any error. The conversion to binary is exact only for values below `2**w - 1`: `1234 + 2**w` converts to 1234.

## Width

Every value is converted at width `w`, and each set of `2**(w - b - 1)` values adds 44 sums. A sum is also converted back, which makes it about 25 times as expensive as a value. Estimates, as a fraction of a pass:

| w | Set | Values | With the sums |
|---|---|---|---|
| 28 | 2,048 | 0.28 | 0.42 |
| 30 | 8,192 | 0.30 | 0.34 |
| **31** | 16,384 | 0.31 | 0.33 |
| 32 | 32,768 | 0.32 | 0.33 |

The built program's declared hops give 0.31 of a pass before the byte savings and 0.33 after. A small upload uses one set, and a narrower width.

## Two cases that the plain argument misses

- `2**w - 1` scales to 0 modulo p, so it may convert to all ones or to zero. Adding the set's size to each sum makes the argument independent of which.
- `1234 - 2**w` converts to 1234 as well, and can cancel `1234 + 2**w` in a sum. Each sum includes either with probability 1/2, so it is still caught. Both are test cases.

## Opening only the verdict

A random combination of the errors would tell the workers a linear function of the refused rows, which are real records if the client is merely buggy. A secret random factor per slot would still tell which slots are wrong.
So the slots are multiplied by secret factors and then added. In GF(2^8) the factor is an 8 x 8 matrix, because a single one is zero with probability 1/256.

## Which shares count

With `D + 1 + E` answers, two halves of a group could each validate another polynomial. Every worker therefore waits for Q answers, and two quorums overlap in more than D workers.
Workers that pass copy the segment to a name that no client can write, so an unvalidated share is simply a missing one.
