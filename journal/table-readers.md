# Reading CSV and Parquet

## Problem

A holder's usual file has 15 million rows of 32 features, and an upload reads it twice. The target is at most 1.5 times
pyarrow's own time, in flat memory, without misreading files as people save them.

## Measurements of the first readers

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
More threads would widen that gap for CSV, which was parsed on one thread because only then do pyarrow's errors have row
numbers.

## Parallel CSV blocks

`use_threads=True` does not help pyarrow's streaming reader: 500,000 rows took 1.09 s, against 1.05 s for our serial
reader and 0.57 s for the whole table (medians of 5). The reader now cuts the file into 1 MiB blocks at line ends and
parses them on a thread pool. Counting quotes cannot prove that a cut is outside a quoted field, because `5" disk` is
valid, so each block gets a random sentinel record, which must come out as its last row. After any failure, the serial
reader continues, or reports the row number. Files with line breaks in fields, or with CR line ends, thus stay serial.

| Runs, load average | Ours, median seconds (range) | pyarrow whole table | Ratio |
|---|---|---|---|
| 7, 18 to 28 | 0.96 (0.80 to 1.16) | 2.03 (1.86 to 2.31) | 0.47 |
| 3, up to 190 | 1.27 (1.26 to 1.32) | 2.69 (2.49 to 2.84) | 0.47 |

The peak is 149 MiB, and 151 MiB at 15 million rows (10.7 s).

## Parquet read-ahead

Three more series gave the first reader 0.25, 0.9 and 1.6 times the whole-table time. Only the last had narrow ranges
(0.12 to 0.14 s against 0.07 to 0.08 s), so the miss was real. The next batch is now decoded while the current one is
converted. Seconds in 31 alternating runs in one process, at a load average of 200:

| Reader | Best | Lower quartile | Median | Worst |
|---|---|---|---|---|
| With read-ahead | 0.110 | 0.144 | 0.206 | 0.448 |
| Without | 0.132 | 0.164 | 0.188 | 0.393 |
| pyarrow whole table | 0.081 | 0.098 | 0.146 | 1.154 |

That is 1.4 times at best and at the median, but the median without read-ahead was lower, so the gain needs confirming
on an idle machine. `benchmarks/readers.py` gave medians of 0.28 s against 0.37 s and 0.50 s against 1.35 s, with peaks
of 289 and 293 MiB. The runs at 15 million rows timed out under this load; without read-ahead the peak was 288 MiB.

## Parquet on an idle machine

`python benchmarks/readers.py --formats parquet --repeats 7` at `eec13a8`, with pyarrow 27, on an otherwise idle 32-core
AMD EPYC virtual machine:

| Reader | Median seconds (range) | CPU seconds | Peak MiB |
|---|---|---|---|
| ours | 0.10 (0.08 to 0.37) | 0.30 | 319 |
| pyarrow streaming | 0.09 (0.09 to 0.53) | 0.19 | 484 |
| pyarrow whole table | 0.10 (0.08 to 0.25) | 0.20 | 602 |

At 15 million rows (one run), ours took 0.87 s with a peak of 330 MiB. The medians meet the target against both readers,
at about 1.1 and 1.0 times, but they have a resolution of 0.01 s and the ranges are still wide. The reader without
read-ahead was not in this series, so the gain from read-ahead itself remains unconfirmed.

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
| A line of totals | At first read as a record. Now refused if it is the last line and has a label such as `Total`. Comparing it with the column sums was rejected: the centers (0,0), (1,0), (0,1), (1,1) end in their sum. |
| An unclosed quote in the last column | Not among the variants, and pyarrow silently dropped all later records. Now refused from the file's last 4 MiB; pyarrow itself refuses a longer record. |

A header is required, because pandas' default names `0,1,2` cannot be told from a first record.

Without `feature_names`, columns are positional, and two holders with different orders at first got a wrong result
without an error. Each manifest now has a digest of its column names, and the coordinator refuses another digest in the
transaction that commits an upload. Storing the names would allow reordering, but would change the job's parameters
after its creation, and could contradict arrays, bounds and initial centers that are already in position order.

## One upload for many files

One upload per file would let a cutoff or a failure include half of a directory, and names such as `part-0.parquet`
collide between directories. All paths are therefore concatenated. The service learns no file boundaries, and
`download --verify` restores them from the files after checking the upload's fingerprint.
