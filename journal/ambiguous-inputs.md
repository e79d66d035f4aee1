# Inputs with two meanings

Each input below is a wrong export and also a valid one, with the same bytes and arguments. A reader that refuses one refuses the other, so no heuristic was added.
The last column is what decides it. `tests/known_issues/` has expected failures for them, except for the stale manifest and the last three.

| Input | The wrong export | The valid export | Decided by |
|---|---|---|---|
| A directory with `part-0.parquet` | `part-1.parquet` was lost. | It has one part. | A record count |
| `x,y\n1,2\n`, also as one compressed frame | It was cut after a line. | It has one record. | A record count |
| A Parquet part beside `000001_0` of 0 bytes | That part was truncated. | Hive wrote an empty bucket. | A record count |
| `x\n10.25\n30.75\n20.50\n`, and [further lines](csv-summary-lines.md#same-bytes-two-meanings) | Two payments and their mean | Three payments | A record count |
| The argument `accounts/part-0.parquet` | The shell expanded `accounts/*`, and the other parts are lost. | The holder named one file. | Passing the directory |
| `x,y\n1,2\n3,5` with the count 2 | It was cut inside `57`. | The last line has no line break. | `sha256` |
| Any file with as many records as its manifest | The manifest is stale, or a lost record and a line of totals cancel out. | The export is complete. | `sha256` |
| `id,x,y\na,1,2\nb,3,5\n,,\n` | The last record has only nulls. | A spreadsheet saved an empty row. | A record count |
| Two files that share the row `3,5` | Two queries overlap. | Two records have equal features. | A record count of all files |
| Parquet files without a table's log | They include deleted rows. | They are a plain export. | A record count |
| A feature with a `null_value` that is always empty | The query lost the column. | No row has a value. | `upload --dry-run` shows the nulls. |
| An empty directory among several paths | It is not mounted. | The partition is empty. | A record count |

`participate` needs a record count unless its input is one Parquet or `.npy` file.

## What was decidable

| Input | Evidence that was ignored | Now |
|---|---|---|
| A part of a selected partition with other rows than `_metadata` lists | Its row groups have counts. | [Refused](bugs/selected-part-differs-from-summary.md) |
| A selected partition beside an unreadable one | Its own parts are readable. | Compared |
| A file that is rewritten during `score` with the same inode, size and times | Its content | [Hashed again](bugs/rewrite-with-equal-status-is-missed.md) |
| A last line named `Total` | None, but a refusal is the safe answer. | [Refused](csv-summary-lines.md#every-last-line-named-total) |
