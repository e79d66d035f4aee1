# Reading CSV and Parquet

## Problem

A holder's usual file has 15 million rows of 32 features, and an upload reads it twice. The target is at most 1.5 times
pyarrow's own time, in flat memory, without misreading files as people save them.

## Measurements

`python benchmarks/readers.py`: 1.5 million rows of 32 float32 features and a text id, in the page cache, with a pool of
4 pyarrow threads. pyarrow 27, on a shared 32-core AMD EPYC with a load average of 8 to 16. Readers alternate, each run
in a new process: 3 runs for CSV and 7 for Parquet. Our reader also converts to float64 arrays; the baselines do not.

| File | Reader | Median seconds (range) | CPU seconds | Peak MiB |
|---|---|---|---|---|
| CSV, 512 MiB | ours | 4.11 (3.73 to 4.43) | 4.19 | 147 |
| | pyarrow streaming | 5.17 (4.65 to 7.38) | 5.25 | 134 |
| | pyarrow whole table | 2.59 (2.55 to 2.60) | 10.09 | 1,279 |
| Parquet, 242 MiB | ours | 0.40 (0.12 to 0.52) | 0.86 | 305 |
| | pyarrow streaming | 0.83 (0.10 to 1.38) | 1.05 | 457 |
| | pyarrow whole table | 0.26 (0.08 to 0.67) | 0.51 | 563 |

At ten times the rows (15 million, one run each), CSV took 28 s with a peak of 145 MiB, and Parquet 1.5 s with 276 MiB.
150 million rows were not measured.

Against pyarrow's streaming readers, the target is met: 0.8 times for CSV, and 0.5 (medians) to 1.2 (best runs) for
Parquet. Against its whole-table readers, whose memory grows with the file, it is narrowly missed: 1.6 and 1.5 times.
More threads would widen that gap for CSV, which we parse on one thread because only then do pyarrow's errors have row
numbers.

## A wrong conclusion

The first Parquet reader used one thread and seemed faster than pyarrow (0.20 s against 0.79 s). That was the machine's
load average of over 100, which slows threaded readers most. Nine alternating runs in one warm process showed otherwise:

| Parquet reader | Median seconds |
|---|---|
| 8,192 rows per batch, one thread | 0.244 |
| 8,192 rows, threads | 0.179 |
| 32,768 rows, threads | 0.112 |
| **65,536 rows, threads** (chosen; at most 2**21 values) | 0.100 |
| pyarrow streaming | 0.101 |
| pyarrow whole table | 0.069 |

The larger batches raised the peak from 178 to 305 MiB.

## Files as people save them

We ran 73 generated variants of one CSV file with named features. 48 gave the expected result at first.

| Variant | Decision |
|---|---|
| Header in another case | Now accepted if the match is unique. Databases often export upper-case names. |
| A line of spaces | Accepted through pyarrow's `invalid_row_handler`, then refused again: the handler prints a traceback for a malformed row that is not UTF-8, and skipping shifted the row numbers in errors. |
| Rows of empty fields | Refused as null. Unused columns are not read, so this cannot be told from a record with missing features. |
| Decimal commas, thousands separators, units, title lines | Refused with the cause. `1,234` has two readings. |
| A line of totals | Read as a record: the only silent misread. It is valid CSV. The bounds may catch it unless `clip` is set. |

A header is required, because pandas' default names `0,1,2` cannot be told from a first record. Without
`feature_names`, columns are positional, so one file with reordered columns is not detected.

## One upload for many files

One upload per file would let a cutoff or a failure include half of a directory, and names such as `part-0.parquet`
collide between directories. All paths are therefore concatenated. The service learns no file boundaries, and
`download --verify` restores them from the files after checking the upload's fingerprint.
