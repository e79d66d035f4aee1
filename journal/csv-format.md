# Deciding the format of CSV

## Problem

Release 0.2.0 took the decimal separator and the boolean columns from 20 lines of each file, and looked for totals only
on the last line. It read a German `12.500` as 12.5, and `"1,200"` as 1.2 after one mistyped `"12,50"`. Two parts of one
upload could get different separators. Subtotals became records, and a first record of booleans became the header.

## Decimal separator

A field's value no longer depends on other fields: its point or comma is the decimal separator. The upload's other
values only accept or refuse that reading, at the latest after the last file. Blocks thus stay independent, and no
additional pass is needed. An upload scans all rows before it sends one, so a late refusal costs nothing.

| Rule | Verdict |
|---|---|
| One decisive value, such as `12,50`, decides | One typing error divides every other value by 1,000. |
| Refuse any value of the form `1,234` | Refuses nearly every large file that has three decimals. |
| The majority decides | Refuses values from 0 to 100 with three decimals, of which 99% are ambiguous. |
| **10 decisive values, or as many as ambiguous ones** | Chosen. The 10 is a judgement, not a measurement. |

A point in a comma-delimited file was at first exempt, so `12.500` for 12500 was still misread there. Now one decisive value is
needed. Ten would refuse small files written with `%.3f`, and such a file without any is still common: ages, or percentages above 1.
For those, the job's bounds decide.

| Use of the bounds | Verdict |
|---|---|
| A value is decisive if 1,000 times it is out of bounds | Ten outliers that the job would clip divide every other value by 1,000. |
| Most ambiguous values of a feature would be out of bounds | Misreads the counts `3`, `7` and `1.204` under a bound of 1,000. |
| **More than half of all values of a feature would be** | Chosen. With `%.3f` and bounds that fit the data, nearly all are. |

A comma-delimited file with points between thousands is still misread if another of its values has a decimal point.

The option belongs to the holder, not to the job, because banks have different locales. In Python it wraps the paths,
so the methods that read rows need no new parameter.

## Totals

Release 0.4.0 replaced these rules: see [csv-summary-lines.md](csv-summary-lines.md).

Labels are searched in every row of every column that is not a feature. A merchant named `Total` is therefore refused
too, and needs `--allow-totals`. Checking only the first column would avoid that, but would miss `North,Total,...`.
`Average` and `Trailer` are ordinary categories, so they count only in the first column.

`Total North` has the form of a company's name, and was at first read as a record. Both are now refused in a row's first non-empty
text; a name after an id is still read.

Sums need no list of words. Comparing every row with a running sum would multiply the chance matches by the row count, so only a
file's first row and last four rows are compared. A sum with one term is no evidence, which admits the corners (0,0), (1,0), (0,1), (1,1).
Spreadsheets average a ratio or omit it, so one matching feature is sufficient if its sum is far above its other values. Each cell
counts the refusals among 1,000 random tables without, and 1,000 with, an appended row of sums:

| Values | 5 rows, 1 feature | 5 rows, 2 features | 5 rows, 32 features | 1,000 rows; 1, 2 or 32 features |
|---|---|---|---|---|
| Log-normal, 2 decimals | 0 and 1,000 | 0 and 1,000 | 0 and 1,000 | 0 and 1,000 |
| Normal, 3 decimals | 0 and 998 | 0 and 1,000 | 0 and 1,000 | 0 and at least 998 |
| Integers from 0 to 9 | 57 and 1,000 | 4 and 1,000 | 0 and 1,000 | 0 and 1,000 |
| 10% ones, else zeros | 0 and 81 | 0 and 144 | 0 and 932 | 0 and 1,000 |

The labels stay, because they also find subtotals.

## Speed

The first four files are those of `benchmarks/readers.py`: 1.5 million rows of 32 features and an id. The last two have 200,000 rows.
The versions alternated, three times each, in new processes, with 4 threads and pyarrow 27. The load average was about 200 on
32 cores, so the table has CPU seconds.

| Content | 0.2.0 | First version with these checks | Now |
|---|---|---|---|
| Floats | 3.92, 4.09, 4.65 | 5.28, 5.48, 5.46 | 4.65, 4.45, 4.58 |
| Integers | 2.67, 2.72, 2.96 | 3.44, 3.06, 3.45 | 2.98, 2.60, 2.87 |
| 4 boolean features | 4.28, 4.75, 4.90 | 5.88, 5.72, 5.56 | 5.42, 4.61, 4.34 |
| A row of nulls per 5,000 | 39.40, 40.09, 31.39, in an earlier series | 5.77, 6.32, 5.60 | 5.53, 5.45, 5.92 |
| Thousands separators | Refused | 3.35, 2.99, 3.49 | 4.19, 4.00, 3.27 |
| Padded booleans | Refused | 1.04, 1.21, 1.05 | 1.54, 0.88, 1.46 |

Over the first three files, the first version took 24% more CPU time than 0.2.0, and the current one takes 4% more. For floats alone
it is 8% more, with a peak of 178 MiB against 160 MiB. A second series without the first version gave 8% for floats and 13% for integers.
The time was recovered by parsing a file's first block alone, so that only one block is converted from text; by classifying values only
while some feature may still be boolean; and by searching a text column for word stems before its fields are matched.

The last two files are converted from text throughout. They lost about 17% when pyarrow's kernels replaced code on raw buffers.

In 0.2.0 each row of nulls triggered a regular expression for blank lines, which holds the GIL. Blank records are now found in the
parsed table. Only a blank line with a wrong field count still takes that expression.

| Attempt | Why it was dropped |
|---|---|
| One path, which reads all features as text | 6.2 to 6.3 CPU seconds against 4.0 to 4.2 |
| Parsing a block in chunks of 256 KiB | 10% faster in isolation, but no gain in the reader, which must join the chunks |
| Blocks of 0.5 or 1 MiB | 44% and 9% more CPU time for floats, measured with the longer list of nulls below |
| Blocks of 4 MiB | 6% less for floats, but 70 MiB more memory |
| Runs of up to 64 spaces as null values, so that pyarrow checks unnamed columns | No shorter, and it refuses longer padding |
| pyarrow's RE2 in place of the splitter's bit masks, which saves about 40 lines | 4.4 ms per block against 2.0 ms, beside 15 ms for parsing |

## Size

The aim was a reader that does not grow, and it was missed: 0.2.0 had 492 lines, the first version 775, and the current one has 780.
About 45 of those are for sums and bounds, which the first version lacked. Its code on raw buffers, its own container for values and
its switch that kept a file on the text path are gone. The counts below are by function, with imports and constants assigned by judgement.

| Required case | Lines | In 0.2.0 |
|---|---|---|
| Files, compression and parallel blocks | 99 | Yes |
| Parsing a block with pyarrow; errors without values, and footers | 116 | Yes, except footers |
| Stray quotes, Spark's quoting and Ctrl-Z | 106 | Yes, except Ctrl-Z |
| Quoted files at full speed | 42 | Yes |
| Quotes that enclose records | 23 | Yes |
| Header, delimiter and titles | 83 | Yes |
| A record before or in place of the header | 21 | Partly |
| Blank records, and rows of nulls at full speed | 35 | Partly |
| One decimal separator per upload, over all values and the bounds | 70 | From 20 lines of each file |
| Thousands separators, padded values, a late decimal comma and a repeated header, with positions | 81 | No |
| Booleans among numbers | 12 | From 20 lines of each file |
| An unquoted decimal comma under a header that ends in a delimiter | 10 | No |
| Totals by label, in any row | 45 | Last line only |
| Totals by sum | 37 | No |

## Libraries

The test with quoted NUL bytes fails with pyarrow 25 and passes with 26 and 27. pyarrow 27 fails on a bzip2 file with an
empty stream between two others, so Python's `bz2` reads that format. Its gzip and zstd readers pass the same test.

## Ordinary files

Of 115 generated variants of two files, 79 gave the expected rows, 4 had a NaN, an infinity or an empty column on purpose, and 32 were
refused with the position or the cause: units, other signs, thousands separators without the option, nulls, totals and empty files.
