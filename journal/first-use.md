# First use of release 0.5.0

A model-run trial installed the wheel in a new virtual environment, and followed the guides as a bank and as an operator. All commands of both guides ran as written.

A further cluster had six sites with non-ASCII names, three etcd members and no keys in its bundles. It ran three nights of `participate` with outcomes and warm starts, from a CSV file with a BOM,
CRLF and decimal commas, and from a gzip file. Meanwhile it gained two hosts, lost one with a coordinator and an etcd member, raised T, lowered it with consents, and restarted during a job.
Every download passed its verification, and no command printed a traceback. Of 49 rewritten forms of one CSV file, 31 gave the expected result, and 18 were refused.

## Faults

| Fault | Decision |
|---|---|
| `cluster init` had chosen three hosts for the coordinators and etcd. Omitting one left two members, which tolerate no failure. | The same rule chooses a successor among the other sites. Choosing all three again would replace the store whenever a nearer site joins. |
| Without `--no-keys`, `cluster reconfigure` wrote the keys of new hosts in a cluster whose hosts create their own. | The default follows the certificates in the bundles. A stored flag would be missing from clusters of earlier releases. The keys are no evidence, because an administrator may delete them. |
| Excel's default CSV encoding made the column `Größe` "missing". | The message names the encoding. Guessing one could match another column. |
| `accounts/export.manifest.json` gave "found 0 records". | The message names the missing export and the name of a directory's manifest. |
| A consent with a BOM was refused, and so was a directory of consents with `.DS_Store`. An empty signing request was "for []". | The first two are accepted, and the third names its cause. |
| A timeout repeated one cause for each coordinator. `cluster up` called a retired host "listening", and a later change of the etcd members listed it. | The messages are corrected. |
| The README's uplink without masks was 60 Gbit/s. `plan` printed 59.6 at commit 948914a, and now prints 44.9 for the same inventory. | The figure is corrected. |

A column name that differs only by its Unicode normalization or a no-break space is still reported as missing.

## Times

These are single runs on four cores of a loaded Intel Xeon, which the client shared with six workers (T = S = 1). Jobs had two iterations from k-means++, two clusters, and a second holder with 1,000 rows.
The inputs are Parquet files. Each cell has the command's wall time and peak memory.

| Command | 3 million rows, 2 features | 50,000 rows, 200 features |
|---|---|---|
| `upload --dry-run` | 1.0 s, 134 MiB | 1.1 s, 424 MiB |
| `upload`, mostly the validation | 27 s, 158 MiB | 11 s, 603 MiB |
| `job wait` | 19 s, 68 MiB | 7.6 s, 68 MiB |
| `download --verify` | 2.0 s, 228 MiB | 1.2 s, 444 MiB |
| `report` | 2.2 s, 234 MiB | 1.9 s, 416 MiB |
| `score` | 1.5 s, 189 MiB | 1.1 s, 427 MiB |
| `score`, 256 clusters of which most are withheld | 6.7 s, 191 MiB | |
| `fit-centers`, 256 clusters | 3.3 s, 142 MiB | 20 s, 796 MiB |
| `reference`, 256 clusters | 7.2 s, 312 MiB | 11 s, 688 MiB |

With 1,000 rows, the Python client took 0.3 to 0.6 s for an upload, 0.03 s for a download and 0.1 s for its verification. An iteration took 0.28 s. The only fixed delay found is the 0.2 s between the polls of `wait_for_job`.

| Gap | Cause | Outcome |
|---|---|---|
| CSV without a record count is read 4 to 14 times as slowly as with one. | The search for totals. It has many parts, and no line took more than 8% of the samples. | Not fixed. Column-major arrays gained 17% with 2 features, and nothing with 8, 32 or 200, so they were dropped. `participate` needs a record count, and [the manual](../docs/input-files.md#totals) has the cost. |
| Each small file costs about 3 ms per pass, for 1,000 as for 8,000 files. | A thread's start was the largest part for CSV. | The first block is parsed on the calling thread. In alternating runs, `score` of 1,000 parts took 3.50, 3.81 and 3.72 s before, and 3.04, 2.70 and 3.13 s after. |
| Each command starts in 0.5 to 0.8 s. | Imports, of which typer and its pydantic are about 40%. Garbage collection is only a tenth. | Not fixed. |
| `plan` takes 3 s by default, 9 s with 256 clusters and 200 features, and 10 s for 1,000 workers. | It compiles the circuits that it counts. | Not fixed. |
| k-means++ with 256 clusters took 103 s for 2,000 rows. | Its rounds are sequential, and a worker's profile is flat. | Not fixed: it needs a change of the protocol. |
| Creating and cancelling a job took 0.11 s among the first 100 jobs, and 0.17 s among the third 100. | Not examined. | Not fixed. |
