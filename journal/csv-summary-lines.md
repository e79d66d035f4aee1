# Telling summary lines from records

## Problem

Release 0.3.0 refused any label such as `Total`, and any one feature that equaled a sum at the ends of a file. That refused merchants and 9 of 20
nights with 200 parts, yet read subtotals, means, trailers and footers of nulls. The aim is at most 1 false refusal in 10,000 nights.

## Values

A row is compared with the sums and means of its section, of the rest of its file, and of all files. For the closest candidates, the probability of a
chance match is the deviation times a heavy-tailed density, fitted to up to 80 rows, times the number of equally plausible comparisons. A match
starts another section, and the probabilities of consecutive sections multiply. The limit is 1e-6, divided by the file count to the power 1.5.

| Attempt | Result |
|---|---|
| Multiply the features' probabilities, corrected for their correlation | 8 of 21 nights of list prices in three currencies were refused: such sums are on a grid, and all currencies match together. |
| Estimate the grid from repeated values, and ignore dependent features | 0 of 8, but estimates fell to 8e-8, because a chance sum selects terms with a small spread. |
| **Also take the spread from other files, and square the penalty for features that do not match** | Chosen. |
| A row that equals the row count is evidence | A column of row numbers has that in its last row, so consecutive values are exempt. |

## Texts

A field's shape is its set of character classes. A label, a row count, a row of nulls or a loose match counts only with a shape that no record of the
upload has, or with each other, and is judged after the last file. Loose matches are ignored if many files have one, and labels if most of them match nothing.

## Measurements

CPU seconds of the first pass, alternating three times at a load average of about 100, with 4 threads. They include the other CSV changes of 0.4.0. Later passes skip the search.

| File | 0.3.0 | 0.4.0 |
|---|---|---|
| 300,000 rows of 32 floats | 1.69, 1.74, 2.03 | 2.11, 1.99, 2.25 |
| 300,000 rows of 16 amounts and 16 counts | 0.84, 0.54, 0.72 | 1.13, 1.34, 0.86 |
| 1 million rows of 2 amounts and 2 texts | 0.40, 0.38, 0.37 | 0.65, 0.75, 0.84 |

## Same bytes, two meanings

| Bytes | Meanings | Verdict |
|---|---|---|
| `x\n10.25\n30.75\n20.50\n` | Three payments; two and their mean | Read |
| `id,x\n1,5\n2,7\n3,\n`, with a `null_value` | A record of nulls; a footer with the line count | Read |
| `shop,x\nA,5\nB,9\nTotal,6\n` | A fuel station; a weighted mean | Read |
| `id,a,x\nT1,"Via Roma, 12\nMilano, IT",5\n` | One address; two records with a stray quote each | Refused |
