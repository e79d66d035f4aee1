# Inputs that changed the rows silently

## Problem

Release 0.1.0 read 3 of the 6 rows of a CSV file with Spark's default quoting, and 4 rows from a Delta Lake table that
has 2. It accepted an unscaled file with 29% of its values clipped, and counted a copied file twice. None gave a message.

## Quoting

pyarrow has no strict mode. After a stray quote it reads lines into one field until the next quote, and if both quotes
are in the same column, the field count is still right. Our sentinel record only proved that a block ended outside quotes.

We generated 3,000 files for each of three writers: 1 to 6 rows, two text columns of up to 4 characters, about a
quarter of which are quotes. That is far denser than real text, so the refusal rates are not those of real files.

| Writer | 0.1.0: right, refused, **wrong** | Now: right, refused, **wrong** |
|---|---|---|
| RFC 4180 | 3,000, 0, **0** | 3,000, 0, **0** |
| Backslash escapes, as Spark | 719, 2,129, **152** | 2,529, 471, **0** |
| Escapes nothing | 744, 1,919, **337** | 618, 2,382, **0** |

Options that were not built:

- pyarrow's `escape_char` also applies outside quotes, where Spark writes a backslash as it is, so a field that ends in
  one would escape the delimiter or the line end.
- Python's `csv` module has a strict mode, but holds the GIL and creates an object per field. It parses only the header.
- Refusing backslashes altogether is simpler, but 0.1.0 read some such files correctly.

pyarrow still parses every value. Before it, a splitter cuts the stream into blocks of records that match the grammar,
and rewrites `\"` as `""` where the RFC grammar fails. That replaced the sentinel, the serial fallback and the check of
the file's tail, and it needs no seeking, so compressed files came with it.

A grammar is not enough: `"big` in one row and `55"` three rows later are one valid field with line breaks. A field is
therefore refused if its text continues as the rest of a record and the start of the next, with numbers in all feature
positions. This refuses a valid file whose memo contains such lines, which 0.1.0 read. The two cannot be told apart, and
a refusal can be repaired, unlike rows that nobody misses.

### Speed

Median milliseconds (range) of 5 runs, old and new alternately in new processes, with 4 pyarrow threads, on a shared
32-core machine at a load average of 11 to 20. Large files have 400,000 rows of 32 features and an id. Each version was
a separate series; the 0.1.0 column is from the last.

| File | 0.1.0 | Quote positions, 1 MiB | Bit masks, 1 MiB | **Bit masks, 2 MiB** |
|---|---|---|---|---|
| 100 rows | 4.0 (3.7 to 5.2) | 8.9 | 4.9 | 4.6 (4.2 to 6.0) |
| 200 files of 100 rows | 857 (791 to 1,138) | 1,351 | 662 | 757 (639 to 880) |
| No quotes | 311 (273 to 349) | 290 | 269 | 282 (270 to 344) |
| Quoted id | 303 (292 to 322) | 345 | 373 | 302 (279 to 323) |
| Every field quoted | 320 (304 to 345) | 635 | 432 | 322 (311 to 357) |
| `5" ` in unquoted ids | 301 (298 to 321) | 582 | 286 | 268 (248 to 297) |
| A line break in every id | 1,033 (853 to 1,107) | 1,671 | 838 | 813 (751 to 875) |

The splitter is serial. Its regular expression takes 3.1 ms per MiB, against about 2 ms for parsing on 4 threads. The
first shortcut, an array of quote positions, grew with the number of quotes and did not cover line breaks. Bit masks
take 0.6 ms per MiB. The small files recovered when the format sample fell from 100 lines to 20 and became conditional.
A wrong guess: a read-ahead thread for the splitter gained nothing (354 ms without, 383 with), and was removed. Larger
blocks did (354, 291 and 335 ms at 1, 2 and 4 MiB). Blocks with backslash escapes, or with both quoted fields and literal
quotes, still take the regular expression; whole files of that kind were not timed.

These series warm the process first, which hid a loss. On the 512 MiB file of `benchmarks/readers.py` in a cold process,
the last column's version took 1.35 to 1.44 s against 1.00 to 1.18 s, with 84,000 page faults against 23,000. Reading
each block up to a line end saves one copy. Five alternating runs then took 1.17 s (1.14 to 1.27) against 1.23 s (1.18 to
1.30), with 5% more CPU time and 159 MiB against 143 MiB. Computing the masks in slices of 512 KiB gained nothing.

The Parquet reader's path is unchanged. Single cold reads varied from 32 to 341 ms in both versions, and one series had
medians of 149 ms before and 321 ms after. Medians of 11 warm reads in 5 processes were 29 to 49 ms for both.

## Directories

The `deltalake` package would read one format of at least six, and its wheel has 59 MB. Each format's reader would also
have to yield the same row order at the upload and at `download --verify`. We refuse all of them by name and say how to
export. Looking only into the given directory would miss `table/data`, a partition and a shell pattern, so every
enclosing directory of every file is checked for a log.

Refusing every hidden subdirectory would cover unknown formats, but 0.1.0 documents that `_old/` is skipped. Only one
that has files and no data file is refused. A missing `_SUCCESS` is no evidence, because many writers never create it.
The tests build each marker from its name. Only Delta Lake was checked on a table that its own library wrote.

## Other forms

Of 65 generated variants of a CSV file, 47 gave the expected rows, 17 were refused with the position or the cause
(thousands separators, units, `NA`, totals, empty files) and one had a NaN, which validation refuses. Of 30 variants of
a `job.toml`, 24 gave the same job, 5 were refused and one lacked the cutoff on purpose.

A line of empty fields was refused before, because unused columns were not read. It is now skipped if all its fields are
empty, which is checked on the bytes and only for a block that fails or has a null.

## Clipping and duplicates

The clipped fraction is per feature, because one unscaled column among 32 is diluted in a total. It is over the whole
upload, because a partition of 50 rows would fail on one outlier. Duplicates are compared by the digest of the quantized
rows, so a copy in another format is found too. Tiny files can be equal by chance, hence `allow_duplicate`.

## Possessive groups on Python 3.11.2

24 CSV tests passed on Python 3.11.7 and failed on Debian 12's 3.11.2, some with extra rows instead of an error. The record patterns repeated groups possessively, which that version matches wrongly. They now use atomic
groups, which mean the same. Their speed was not measured again.
