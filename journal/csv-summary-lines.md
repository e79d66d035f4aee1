# Telling summary lines from records

## Problem

Release 0.3.0 refused any label such as `Total`, and any one feature that equaled a sum at the ends of a file. That refused merchants and 9 of 20
nights with 200 parts, yet read subtotals, means, trailers and footers of nulls. The aim is at most 1 false refusal in 10,000 nights.

## Values

A row is compared with the sums and means of its section, of the rest of its file, and of all files. For the closest candidates, the probability of a
chance match is the deviation times a heavy-tailed density, fitted to up to 80 rows, times the number of equally plausible comparisons. A match
starts another section, and the probabilities of consecutive sections multiply. The limit is 1e-6, divided by the file count. The first measurements below used its power 1.5.

| Attempt | Result |
|---|---|
| Multiply the features' probabilities, corrected for their correlation | 8 of 21 nights of list prices in three currencies were refused: such sums are on a grid, and all currencies match together. |
| Estimate the grid from repeated values, and ignore dependent features | 0 of 8, but estimates fell to 8e-8, because a chance sum selects terms with a small spread. |
| Also take the spread from other files, and square the penalty for features that do not match | 1 of 447: weak matches in consecutive sections multiplied. |
| **Also multiply by 10 for each further section** | Chosen: 0 of 502, and no estimate below 1e-6. |
| One matching feature is decisive | Imputed means and repayments are no chance matches. A mean now needs most features, and so does a subtotal with an id. A mean that repeats is no evidence. |
| A row that equals the row count is evidence | A column of row numbers has that in its last row, so consecutive values are exempt. |

## Texts

A field's shape is its set of character classes. A label, a row count, a row of nulls or a loose match counts only with a shape that no record of the
upload has, or with each other, and is judged after the last file. Loose matches are ignored if many files have one, and labels if most of them match nothing.

## Measurements

Generated nights had 200 parts with 2,268 or 17,544 rows in all, merchants named like totals, ids in half of them and rows of nulls in half. They went through the
check without parsing. Before the last factor of 10 was added, none of 307 nights was refused for each of eight kinds of features: 32 mixed ones, an amount and a count, three counts, one count,
one amount, cash withdrawals, and list prices in one and three currencies. That bounds the rate only by 1.2e-3 (95%). The rest is a prediction: the frequency of an estimate fell by a factor of
about 5 to 10 per decade, about 1% of the nights had one below 1e-5, and their limit is 3.5e-10, which gives 1e-5 or less. That covers values, not the rules for texts.

Refusals among 40 tables without texts, with 5, 60 and 1,000 rows per section:

| Features | No summary | Sum | Mean | Three subtotals | Sum in one of 200 parts |
|---|---|---|---|---|---|
| 32 mixed | 0, 0, 0 | 40, 40, 40 | 40, 40, 40 | 40, 40, 40 | 40, 40, 40 |
| Two amounts | 0, 0, 0 | 40, 40, 40 | 0, 39, 39 | 40, 40, 40 | 35, 40, 40 |
| Two normal | 0, 0, 0 | 40, 40, 40 | 0, 37, 39 | 40, 40, 40 | 2, 34, 40 |
| One amount | 0, 0, 0 | 40, 40, 40 | 0, 0, 0 | 39, 40, 40 | 0, 6, 40 |
| Three counts | 0, 0, 0 | 40, 40, 40 | 0, 30, 34 | 40, 40, 40 | 0, 40, 40 |
| One price in three currencies | 0, 0, 0 | 40, 40, 40 | 1, 0, 0 | 36, 40, 40 | 0, 0, 40 |

CPU seconds of the first pass, alternating three times at a load average of about 100, with 4 threads. They include the other CSV changes of 0.4.0. Later passes skip the search.

| File | 0.3.0 | 0.4.0 |
|---|---|---|
| 300,000 rows of 32 floats | 1.69, 1.74, 2.03 | 2.11, 1.99, 2.25 |
| 300,000 rows of 16 amounts and 16 counts | 0.84, 0.54, 0.72 | 1.13, 1.34, 0.86 |
| 1 million rows of 2 amounts and 2 texts | 0.40, 0.38, 0.37 | 0.65, 0.75, 0.84 |

## Comparison with 0.3.0

Both releases read 4,000 generated uploads with summary lines: 10 kinds of features, 10 layouts of texts, 3 to 400 rows per section, and 1 to 30 files.
0.3.0 refused 3,232. The rules above refused 2,927, and missed 624 of those of 0.3.0. With these additions, they refuse 3,218 and miss 382:

- A sum at an end of a file is refused if it is 4 times every record of the upload. 0.3.0 compared it only with the file's last 32 rows.
  For one count feature with seven distributions and 100,000 nights each, the worst rate of false refusals was 0 with 200 parts of 8 rows, 4e-5 with 30 of 20, and 1.3e-4 with 10 of 10.
  A ratio of 3 gave 3e-5, 3.7e-4 and 1.3e-3.
- The matches of labelled rows multiply, with one trial per labelled row, and the limit is 1e-4. The same limit applies to the chance that all labels are at the ends of files.
- A label that names no merchant, such as `Subtotal`, counts anywhere in a line without an id or a date.

Of the 382, 278 have sections of 3 or 6 rows, and 145 have only weighted means.

Ordinary nights had the same kinds of features, and a quarter were sorted. Two thirds had merchants, with an average of 1, 3 or 30 named like totals. Without parsing, the check refused none of
12,000 nights of one file, 1,500 of 10 files and 300 of 200 files, after the fix for [list prices](bugs/list-prices-look-like-subtotals.md). That bounds the rate of this mixture by 2.2e-4 (95%).
Estimates below 10,000, 1,000, 100 and 10 times the limit occurred in 109, 23, 4 and 1 nights, which predicts about 1.5e-5 for values, and 2e-4 for the nights of 200 files alone, from few cases.

## Small uploads

Refusals of ordinary uploads, without parsing, before and after [four changes](bugs/small-uploads-look-like-totals.md). Their merchants had four shapes.

| Features | 500 of 5 rows | 600 of 20 rows | 80 of 20 parts with 5 rows |
|---|---|---|---|
| 32 mixed | 81, 0 | 8, 1 | 0, 0 |
| 16 counts | 90, 1 | 3, 0 | 0, 0 |
| Three counts | 14, 14 | 0, 0 | 0, 0 |
| One count | 9, 9 | 2, 2 | 0, 0 |
| An amount and a count | 0, 0 | 0, 0 | 0, 0 |
| One amount | 3, 3 | 2, 2 | 0, 0 |
| Four amounts | 0, 0 | 1, 1 | 0, 0 |
| Four list prices in three currencies | 234, 223 | 6, 0 | 27, 0 |

Afterwards, none of 1,492 nights of 200 parts was refused. They had these kinds of features, 5 or 3 to 20 rows per part, and an average of 0, 1, 3 or 30 merchants named like totals.
That bounds the rate only by 2e-3 (95%). Estimates below 100,000, 10,000, 1,000 and 100 times the limit occurred in 222, 26, 3 and 0 nights. A factor of 8.6 per decade
predicts 3e-6 for values. That is an extrapolation, and does not cover the rules for texts. A measured bound of 1e-4 needs 30,000 nights.

Subset simulation failed as a shortcut: it gave about 1e-8 per file for estimates like those that plain sampling reached within 2,000 files.

## Approximate summaries

`experiments/missed_summaries.py` generated 2,000 uploads with sums, means, weighted means, medians, maxima or standard deviations. 0.3.0 refused 1,411.
The rules above refused 1,323 and missed 286 of those. With the search for medians and last sections, and the rule for a last label with plausible values,
they refuse 1,468 and miss 166. The changes against false refusals lost 8 earlier refusals. That run preceded two changes: `Subtotal` at an end of a file counts
even with an id, and a median that repeats is no evidence.

## Last lines named Total

A labelled last line counted if a quarter of the records were as near to the means or the medians. It now gets a probability: a power law is fitted to the nearest quarter
of the records, so that dependent and discrete features need no special case. The inverse magnitudes give the probability of a row above all others.

| Limit | Refused of 2,700 ordinary files that end in `TOTAL` | Newly read of 1,064 refused uploads with summary lines |
|---|---|---|
| A quarter | 413 | 0 |
| 1 in 100 | Not measured | 19 |
| **1 in 400** | 15 | 21 |

With the other changes of the next section, 23 of 1,530 are newly read and 20 others newly refused. Most of those that are newly read have one feature or sections of 3 or 6 rows.

## Every last line named Total

That limit preferred a wrong answer to a refusal, because an unattended night had no way to answer a refusal. `participate` now always has a record count, which skips these checks.
So the probability is gone: without a count, a last line with a whole label is refused if every file with a label ends in one.

| `experiments/missed_summaries.py --uploads 600`, by label | Uploads | Refused before | Refused after |
|---|--:|--:|--:|
| `Total` | 239 | 188 | 239 |
| `Subtotal` | 120 | 120 | 120 |
| An unknown label, or a merchant's name | 241 | 114 | 114 |

The cost is a refusal of every file without a count whose last record has a field such as `TOTAL`. Its rate is that merchant's share of the rows; the rates of false refusals below precede this rule.
Refusing that label on any line, as 0.3.0 did, was rejected: one such merchant would refuse every export.

## Other statistics

A file whose sections have summary lines starts with a section, so running extremes and moments find the first line at any length, and each match starts another section.
Medians are exact in the first 2**19 values. Reversing the rows finds lines above their sections.

| Attempt | Result |
|---|---|
| The spread of all records | 13 of 764 ordinary files of one amount, a quarter of them sorted, had an estimate below 1e-9. |
| At most the median step between neighbors | None of 553 below 1e-2. But 20 of 13,454 files whose records repeat some values of their account were below 1e-6. |
| **Also at least twice the frequency of such repetitions** | Chosen: none of 9,026 such files was below 1e-4, and none of 21,000 of 19 kinds below 1e-6 before this step. |
| Any value between the two middle ones is a median, and any copy of the extremes is evidence | An independent test then found [correlated and capped features](bugs/correlated-records-look-like-statistics.md) refused. The table below precedes those fixes. |
| A sample's medians in a long file | Not used: they match a single record with imputed medians. A wrong guess was that exact medians would too. At 2 million rows, only 5 to 10 of 32 amounts had the same median in the first half as in the whole file. So another pass confirms a candidate. |

Refusals before and after, of 25 files: five each with medians, minima, maxima, standard deviations and variances. Files marked + end in records.

| Features | 20 sections of 3 | 1 of 5 | 20 of 5 + | 1 of 40 + | 3 of 40 + | 2 of 5,000 | 1 of 30,000 + |
|---|---|---|---|---|---|---|---|
| 32 mixed | 0, 25 | 20, 20 | 0, 25 | 0, 25 | 0, 25 | 0, 25 | 0, 25 |
| Four amounts | 0, 21 | 20, 20 | 0, 25 | 0, 25 | 0, 25 | 1, 25 | 0, 25 |
| Two amounts | 0, 10 | 7, 7 | 0, 14 | 0, 0 | 0, 24 | 4, 4 | 0, 0 |
| 16 counts | 0, 15 | 9, 9 | 0, 16 | 0, 0 | 0, 7 | 0, 0 | 0, 0 |
| An amount and a count | 0, 7 | 4, 4 | 0, 9 | 0, 0 | 0, 0 | 1, 1 | 0, 0 |

CPU seconds of the first pass, alternating three times at a load average of about 110, with 4 threads:

| File | Before | After |
|---|---|---|
| 300,000 rows of 32 amounts | 1.47, 1.56, 1.31 | 1.77, 1.56, 1.81 |
| 300,000 rows of 32 counts | 0.57, 0.64, 0.61 | 1.18, 0.94, 1.12 |
| 1 million rows of 2 amounts | 0.70, 0.67, 0.62 | 1.09, 1.12, 1.08 |

## Sections without a known end

Trying both ends of every section is quadratic. Instead, each block yields at most 14 candidates: its largest and its smallest row, those nearest to the medians, means and standard deviations,
and rows without an id. Each is compared with the 10 to 2,048 rows before and after it. Running totals compare a file's first row with a section of any length. A match needs two independent features.

`experiments/dependent_records.py` gives this search ordinary files of 11 kinds, such as correlated, capped, sorted, drifting and repeating features, list prices and repayments.

| Attempt | Files | Newly refused |
|---|---|---|
| No evidence from a value that repeats in its section; files without nulls | 4,842 | At most 1: imputed medians in row 1 |
| Also exempt the medians of all adjacent rows; half of the files with nulls | 15,239 | At most 10, 8 of them repayments in several currencies, whose dependence nulls hid |
| Also measure dependence on complete records | 10,462 | 1: a periodic series at its average |
| Also exempt a row if a record is within 10 times its deviation | 13,434 | 1: the same, with 12 decimals |
| **Or within 10 times the tolerance** | 23,364, with new seeds | 0 |

The last run also refused two files with a single record of imputed values, which the other searches refuse too. No other file had an estimate below 1e-2. None of 102 nights of 200 parts was refused.
A record that is imputed in every feature with the means of the preceding rows has the bytes of a summary line, so it should now be refused. So should a first record with the medians of a long file.

Refusals by this search among 70 files, ten for each of seven statistics:

| Line | 2 amounts | 4 | 8 | 32 |
|---|---|---|---|---|
| Below 40 of 300 rows | 8 | 49 | 69 | 70 |
| Above 500 of 30,000 rows | 0 | 37 | 69 | 70 |
| First, above 20,000 of 30,000 rows | 0 | 70 | 70 | 70 |

CPU seconds of reading a file, alternating three times at a load average of about 180:

| File | Before | After |
|---|---|---|
| 300,000 rows of 32 amounts | 1.48, 1.43, 1.41 | 2.12, 1.77, 1.92 |
| 300,000 rows of 32 counts | 1.34, 1.19, 2.07 | 1.97, 2.35, 2.79 |
| 1 million rows of 2 amounts | 1.07, 1.24, 1.43 | 1.43, 1.57, 1.94 |

## Short and long inner sections

Every row is compared with the 2 to 9 rows on each side. For sections of over 2,048 rows, up to three candidates of a file that approximately match their 1,024 neighbors cause two more passes:
one extends the section after each, and one shrinks the section before it. Both searches need three independent features with many distinct values. Time is linear, and memory is bounded.

| Attempt | Result |
|---|---|
| Independence by ranks | 22 of 350 files with settlements of an amount, a fee and their total were refused. |
| **Also by the linear rank** | None of 31,748 files of 14 kinds had an estimate below 1e-4 from these two searches. |
| Read again if the product of the features' frequencies is small | 1,422 of about 2,700 long ordinary files were read again, at up to 3.8 times the CPU time. |
| **Correct that product by Fisher's method** | 298 of 1,848, mostly correlated ones. Some standard deviations are missed. |

The whole candidate search then refused 1 of 6,009 files, for a last record with the means of the other 19, as before. A sum that is a multiple of each row of its short section is another quantity of a product, and is read.
After [two corrections](bugs/short-section-search-misjudges-rows.md), none of 10,094 further files had such an estimate.

Refusals among 70 files, ten for each of seven statistics. Two features are insufficient. This preceded those corrections: the means and medians of short sections, up to 20 of the 70, now count only in a line that lacks the records' id.

| Line | 4 amounts | 8 | 32 | Missed |
|---|---|---|---|---|
| Below 2 of 300 rows | 50 | 50 | 50 | Extremes |
| Below 5 of 300 rows | 53 | 66 | 70 | Extremes and medians |
| Above 8 of 3,000 rows | 59 | 69 | 70 | Extremes |
| Above 3,000 of 10,000 rows | 14 | 69 | 70 | No sums |
| Below 10,000 of 20,000 rows | 10 | 65 | 70 | No sums |

CPU seconds of reading a file, alternating three times on a loaded machine:

| File | Before | After |
|---|---|---|
| 300,000 rows of 32 amounts | 1.75, 1.64, 2.10 | 2.42, 2.51, 2.50 |
| The same, correlated | 1.40, 1.84, 2.02 | 3.18, 3.43, 3.20 |
| 1 million rows of 4 amounts | 1.73, 1.55, 1.88 | 2.49, 3.21, 3.32 |

## Sums among zeros and nulls

If a section has a zero or a null, its sums get a second estimate, and the smaller one counts. A feature is evidence if it has two nonzero terms, those are no small multiples of one price,
and its nonzero values match by chance at most once in 100. Three such features must be linearly independent in the section, so two rows are insufficient.

| Attempt | Result |
|---|---|
| The density at the median of the nonzero values | None of 24,744 ordinary files got a lower estimate. A subtotal with three sums among 300 rows got 1.4e-5, and was read. |
| **At most the inverse distance from that median** | None of 49,276 with new seeds, which bounds the added rate per file by 6.1e-5 (95%). That subtotal is refused. |

`experiments/sparse_records.py` generates those files: 60 to 30,000 rows of 23 kinds, such as list prices, baskets, copies, reversals and settlements, in which 5% to 70% of the values become zeros, nulls, or each in turn.
Any lower estimate below 1 would have counted, and the limit is 1e-6. None of 255 nights of 200 parts was refused, with two further kinds of sparse and null-rich features, and the second estimate was always 1.

Refusals by the candidate search, of 20 files with one subtotal. Each cell has 4, 8 and 32 amounts. All counts were 0 before.

| Line | 70% zeros | 90% zeros | 40% nulls |
|---|---|---|---|
| Below 2 of 300 rows | 0, 0, 0 | 0, 0, 0 | 0, 0, 0 |
| Below 5 of 300 rows | 5, 15, 20 | 0, 0, 2 | 8, 19, 20 |
| Below 8 of 300 rows | 10, 20, 20 | 0, 0, 16 | 14, 20, 20 |
| Below 40 of 300 rows | 19, 20, 20 | 10, 12, 20 | 20, 20, 20 |
| Below 3,000 of 6,000 rows | 20, 20, 20 | 0, 3, 14 | 20, 20, 20 |

A first run showed no refusal at all: `experiments/dependent_records.py` kept no totals, so every inner row was exempt as having its file's means. That is corrected. Its measurements above precede that exemption.

## Nights of 200 parts

`experiments/false_refusals.py` uses nine kinds of features and four distributions of part sizes, without parsing. A base night has only common merchants, and tests the rules for values.
Each of its variants adds new parts with merchants that are named like totals or have a unique shape, and tests the rules for texts. The variants of one base night are not independent.

| Rules | Base nights | Refused | Refused at 1,000, 10,000 and 100,000 times the limit | Variants | Refused |
|---|---|---|---|---|---|
| Those above | 189 | 0 | 2, 8, 28 | 18,900 | 22 |
| [With a limit for isolated lines](bugs/rare-merchant-in-many-parts.md) | 91 | 0 | 0, 1, 7 | 18,200 | 1 |

For values, nights were refused at up to 11 times the rate that a looser limit states. If that holds at 1e-6, the rate is about 1e-5. For texts, the measured rate is 5.5e-5,
with a bound of 2.6e-4 (95%) if the variants count as independent. The one refusal was a record of nulls in a sorted part. So the estimate meets the aim of 1e-4, but no bound shows it yet.

Later runs used new seeds and 10 variants for each base night:

| Commit | Base nights | Refused | Refused at 10, 100, 1,000 and 10,000 times the limit | Variants | Refused |
|---|---|---|---|---|---|
| f4decf3 | 6,242 | 0 | 1, 3, 36, 168 | 62,420 | 0 |
| 0723417 | 309 | 0 | 0, 0, 1, 11 | 3,090 | 0 |
| f47755b, with one variant each | 10,830 | 0 | 1, 11, 51, 236 | 10,830 | 0 |
| 3fe29e8, with one variant each | 30,278 | 0 | 3, 17, 126, 629 | 30,278 | 0 |

For f4decf3, the 95% bounds are 4.8e-4 for values, and 4.8e-5 for texts if the variants count as independent. The looser limits predict about 2e-5 for values.
For 3fe29e8, the bound is 9.9e-5 for both, which meets the aim, and the looser limits predict about 2e-5.
The three later changes of these rules only add or widen exemptions, and were not measured. An earlier run showed [one cause of refusals](bugs/mean-of-sorted-parts-is-refused.md).
These nights have independent rows. Files of [drifting](bugs/drifting-prices-look-like-means.md) or [capped](bugs/correlated-records-look-like-statistics.md) features miss the aim.

## Same bytes, two meanings

| Bytes | Meanings | Verdict |
|---|---|---|
| `x\n10.25\n30.75\n20.50\n` | Three payments; two and their mean | Read |
| `id,x\n1,5\n2,7\n3,\n`, with a `null_value` | A record of nulls; a footer with the line count | Read |
| `id,shop,x\n1,A,5\n2,B,9\n3,Total,6\n` | A fuel station; a weighted mean with a row number | Refused as the last line, and read before it |
| `shop,x\nALDI,3\nLIDL,0\nREWE,9\nALDI,1\nShell 24,4\n` | Five counts; four and a trailer with their row count | Refused |
| `x\n1\n2\n4\n7\n`, as one of many parts | Four counts; three and their total | Read |
| `id,a,x\nT1,"Via Roma, 12\nMilano, IT",5\n` | One address; two records with a stray quote each | Refused |
| `x,y\n1,2\n,\n`, without a `null_value` | A spreadsheet's empty row; an invalid row of nulls | Skipped with a warning: no label shifts |
| `x,y\n1.5,2\n7,6.5\n,\n`, as centers | A withheld center; a spreadsheet's empty row | By `cluster_count`; refused without it |
| `x,y\n12.5,1\n230.75,1.085\n` | The rates 1 and 1.085; the quantities 1 and 1085 | Refused |
| `id,x\n1,10.25\n2,30.75\nalle,21.00\n` | A user named `alle`; a German margin with a weighted mean | Refused |
| `id,x\n0,10.25\n...\n60,2043.17\n`, whose last value is the sum | A repayment; a total with a row number | Refused |
| `id,x,y\n1,5.10,2\n2,9.95,0\n3,9.95,2\n4,1.20,1\n` | Four records; two, their maxima with a row number, and a third | Read |
| `id,x,y\n1,5.10,2\n2,9.95,7\n3,15.05,1\n4,1.20,1\n` | Two purchases, their repayment and a third; a subtotal of `x` with a row number | Read |
| `id,x,y\n1,3.40,8.15\n2,5.10,0\n3,0,7.25\n4,9.95,0\n5,15.05,7.25\n6,1.20,0\n` | A settlement of rows 2 to 4; their subtotal with a row number | Read |
