# Export manifests

## Problem

Release 0.4.0 listed eight wrong results of the readers, and nine false refusals of the [summary heuristics](csv-summary-lines.md). Each patch moved cases
from one list to the other, because a truncated export has the bytes of a short one, and a subtotal those of a repayment. Model-run tests on real processes found three more:

- `participate` refused last night's 3,000 rows, but uploaded 2,000 of them with status 0 once a part was deleted.
- A `README` beside `*.parquet` disabled the check of `_metadata`.
- One malformed quote in a TSV file left the id `"Smith, J"` quoted.

The holder's source query knows the count. So the export states it, and the reader only compares.

## Format and name

| Option | Verdict |
|---|---|
| TOML, like the job file | No SQL client, Spark or pandas writes it. |
| JSON | Chosen. The output of `SELECT count(*)` is already valid, and `json.loads` decodes a BOM and UTF-16 by itself. |
| `_manifest.json` in a directory | The first guess. An existing test had another tool's file of that name, which must stay ignored. |
| `_export.manifest.json` | Chosen. Spark and pyarrow skip it, and Spark's `overwrite` deletes it with the old parts. |

Manifests that PostgreSQL 15, Spark 4.3, DuckDB and `sqlite3 -json` wrote were read. Spark's is a directory. Windows encodings were only imitated.

## Which manifest applies

A shell pattern over an export that has lost a part gives the same paths as a deliberate subset.

| Option | Verdict |
|---|---|
| Check a directory's manifest only if the paths cover all its files | That is the rule that the `README` defeated. |
| Count the unselected files too | One partition of a large table would need a pass over all of it. |
| Always compare, unless the selection has its own count | Chosen. It needs no judgement of the other files, and the error names the option. |

`participate` needs one count for all paths: separate manifests vanish together with their files. It also needs one for a directory with a single
Parquet file, because an export that has deleted its manifest and written its first part looks like that.

A stale manifest is not recognized by its modification time: a count may be written before the rows, and copies change times. It fails unless
the counts are equal, and `sha256` decides that case.

The required count made status 1 safe for a part that vanishes after the upload, and removed the polling for returning parts from `participate`.

## Parquet's `_metadata`

Equal row counts hid a stale part in place of a missing one, so the names are compared too. For a `_metadata` of 21 MB with 5,000 parts:

| Option | Result |
|---|---|
| `read_metadata` and `column(0).file_path` | 279 MiB for the process. It aborts on damaged column metadata. |
| `pyarrow.dataset.parquet_dataset` | 507 MiB. The guess that it catches those exceptions was wrong: it aborted within 6,000 one-byte corruptions. |
| A pattern for that field in Thrift's compact protocol | The first choice, because it cannot abort. But a string's `Statistics.min` has the same bytes: a valid fastparquet dataset with the value `ledger.parquet` in a column was refused. It also missed parts without an extension. |
| `column(0).file_path` in a child process | Chosen. 4 of 392 one-bit corruptions aborted pyarrow 27, and the parent reports that as a damaged file. One child reads all summaries of an input, and none starts without one or with a record count. |

## Changing files

Inode numbers and times both missed replacements and reported unchanged files. Now any difference only causes a comparison of contents. An upload
already has digests of its rows. `score`, `reference` and `simulate` hash each file with XXH3 before they read it. Hashing the decoded rows instead would
save that read, but would omit the ids.

## Independent check

A model that wrote none of the code tested it from the documents, on a local cluster, through the CLI and the Python client. It ran the guide's steps and its
`psql` and pandas recipes; stale, late and vanishing manifests; republished, truncated and empty files; summary lines; patterns and links; manifests in the
encodings of Windows tools; and ten datasets with `_metadata` by pyarrow, fastparquet and Dask. It ran neither Spark, nor Windows, nor systemd.

| Finding | Fix |
|---|---|
| Through a link to a file or subdirectory of an export, the export's manifest was ignored: 90 of 100 rows were saved. | The directories above each link's target are searched too. Resolving only whole paths would lose an export whose parts are links themselves. |
| If a file and its manifest were both links, its entry in `files` was not found. | The target's name matches too. |
| The false refusal of the fastparquet dataset above. | pyarrow reads the names. |

## Cost

CPU seconds of one validating pass over 1 million rows of 32 features and an id. Three alternating runs each, on 3 cores of a Xeon at 2.8 GHz, at a load average of about 60:

| | CSV, 230 MB | Parquet, 88 MB |
|---|---|---|
| Release 0.4.0 | 16.6 to 16.9 | 1.3 to 1.6 |
| No manifest | 16.7 to 21.7 | 1.5 to 1.7 |
| `record_count` | 4.0 to 4.5 | 1.1 to 1.9 |
| With `sha256` | 4.0 to 4.9 | 1.4 to 1.6 |
| Opened as by `score`, release 0.4.0 | 14.1 to 21.2 | 1.1 to 1.4 |
| Opened as by `score`, with the XXH3 pass | 16.4 to 19.2 | 1.6 to 2.0 |

The heuristics were three quarters of the first pass over CSV. The noise is as large as the cost of either hash.
