# One command for a holder's night

## Problem

A holder needed three commands, a loop around each for outages, and its own logic to tell tonight's job from last night's.
A failed export left yesterday's file in place, and it was uploaded again without a message.

## Which job, and which rows were last night's

These options were compared by reasoning; only the chosen one was built.

| Option | Result |
|---|---|
| Require `NAME@DATE` | Exact, but the unit must compute a date that stays the same across midnight and restarts, and `job extend` can change it. It remains available. |
| A state file in the output directory | Lost with a dated directory per night, which is when the comparison with last night matters. |
| A state file beside the key | Lost in a container, and needs a writable key directory. It can disagree with the service after a crash. |
| **No state: compare the rows with the stored content HMAC of each upload** | Chosen. The service already has it, to refuse duplicates. It includes the job id, so only the holder can compare two nights. |

The costs: a deleted job cannot be compared, and a restart after the cutoff reads the rows once more. The comparison covers
the whole upload, so one stale file among several is not detected.

The rows cannot separate "late for this job" from "early for the next" if the holder has no upload in it, nor a repetition from a stale
export before the next job exists. The job's age decides both, by the rule in [job names](job-names.md#reads-by-a-bare-name).

A job that fails at its cutoff ends the command with status 1, although the operator may restart it. Waiting would hide the failure
from every other scheduler. The unit repeats the command instead. An unbounded repetition could reach the next evening and read a
half-written export, so the unit starts only from 20:00 to 12:00, and each run has a timeout of 4 hours. `systemd-analyze verify` (252)
reports only the absent installation path. The tests run its command and its condition, but not systemd itself.

## Time

`benchmarks/holder_night.py`, on 18 cores of a shared AMD EPYC with a load average of 11 to 19 in the first two columns. The rows are Parquet with 32 features.
The job's own time is subtracted. Ranges are of three alternating runs.

| Path | 10,000 rows | 1.5 million rows | 4.5 million rows, one run |
|---|---|---|---|
| `upload`, `job wait` and `download --verify` | 2.1 to 2.2 s, 159 MiB | 16.2 to 20.8 s, 505 MiB | 39.3 s, 527 MiB |
| `participate` | 1.1 to 1.2 s, 169 MiB | 14.6 to 14.9 s, 597 MiB | 36.1 s, 598 MiB |
| `Client.participate` | 0.4 to 0.5 s | 13.6 to 16.2 s | 39.3 s |

One process saves two starts, and its peak memory is up to 120 MiB higher. The comparison with last night reuses the upload's scan,
unless the job's parameters have changed. After a long wait, the poll interval of 2 s delays the download by up to that time.
