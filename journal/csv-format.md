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

A point in a comma-delimited file is exempt, because otherwise a clean file with `1.125,2.375` would be refused. One
misreading remains: a comma-delimited file whose only separators are single points between thousands.

The option belongs to the holder, not to the job, because banks have different locales. In Python it wraps the paths,
so the methods that read rows need no new parameter.

## Totals

Labels are searched in every row of every column that is not a feature. A merchant named `Total` is therefore refused
too, and needs `--allow-total-labels`. Checking only the first column would avoid that, but would miss `North,Total,...`.
`Average` and `Trailer` are ordinary categories, so they count only in the first column.

`Total North` has the form of a company's name, and was at first read as a record. Both are now refused in a row's first non-empty
text; a name after an id is still read. Comparing the values with the sum of the preceding rows would tell many of them apart, but
would miss totals above their rows, or below unsorted ones. It was not built.

## Speed

`benchmarks/readers.py`'s file for each `--content`: 1.5 million rows of 32 features and an id, with 4 threads and pyarrow
27. Old and new alternated, three times each, in new processes. The load average was 150 to 205 on 32 cores, so the CPU
times say more than the wall times.

| Content | CPU seconds, 0.2.0 | Now | Wall seconds, 0.2.0 | Now |
|---|---|---|---|---|
| Floats | 4.03, 3.65, 4.07 | 4.42, 4.88, 4.68 | 2.92, 2.46, 2.85 | 3.43, 3.34, 3.33 |
| Floats, second series | 3.40, 3.10, 3.70 | 4.17, 3.99, 4.37 | 2.35, 2.03, 3.02 | 3.06, 3.02, 3.73 |
| Integers | 2.32, 2.50, 2.52 | 2.90, 3.00, 2.72 | 1.43, 1.65, 1.69 | 1.99, 2.55, 2.21 |
| 4 boolean features | 4.03, 4.53, 3.69 | 4.88, 5.19, 4.74 | 2.62, 3.20, 2.46 | 3.35, 3.85, 3.21 |
| A row of nulls per 5,000 | 39.40, 40.09, 31.39 | 4.98, 4.01, 4.43 | 40.02, 41.69, 32.18 | 3.64, 2.94, 3.75 |

Clean files take about 20% more CPU time, for reading and searching the unused columns and classifying every value. The
peak memory for floats rose from about 155 to 200 MiB. Rows of nulls were slow because each triggered a regular
expression for blank lines, which holds the GIL. Blank records are now found in the parsed table. Only a blank line with
a wrong field count still takes that expression.

A wrong guess: that one path would do, which reads all features as text and then converts them. It took 6.2 to 6.3 CPU
seconds against 4.0 to 4.2, and twice the wall time at a load average of 50. Once the format is known, pyarrow therefore
converts a block directly. A file stays on the text path after a block that needed it, as for padded nulls, thousands
separators, or a row of nulls without an id.

## Size

The aim was a reader that does not grow, and it was missed: the CSV modules went from 492 to 771 lines. The sample, the
check of the last line and the repeated parsing are gone. The text path, the upload's state and thousands separators are
larger than they were.

## Libraries

The test with quoted NUL bytes fails with pyarrow 25 and passes with 26 and 27. pyarrow 27 fails on a bzip2 file with an
empty stream between two others, so Python's `bz2` reads that format. Its gzip and zstd readers pass the same test.

## Ordinary files

Of 71 generated variants of one file, 53 gave the expected rows, one had a NaN on purpose, and 17 were refused with the
position or the cause: units, other signs, thousands separators without the option, nulls, totals and empty files.
