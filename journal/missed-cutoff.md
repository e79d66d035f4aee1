# A missed cutoff, unique names, and alerts

## Problem

One required holder without an upload failed the job at its cutoff. The other uploads stayed on the workers, but no
command could use them: `job retry` refuses a job that was never sealed. Forty holders had to upload again.

## Options

Only the chosen one was built.

| Option | Result |
|---|---|
| Start without the holder automatically | Makes `required_holders` meaningless. |
| A new state that waits for the administrator | A holder's `job wait` would continue by itself. But it would never return if nobody acts, retention would never delete the rows, and programs of release 0.1.0 expect `failed`. |
| Reopen the job with a new cutoff | An upload that was refused as late could then succeed through a delayed request. |
| **Fail as before, and let `job seal --without` start the failed job** | No new state. The holders must run `job wait` again. |

A failure used to delete the stored masks, so one late holder would still have cost the night their gain. A job that fails
at its cutoff now keeps them for `window_hours`. Keeping them until its deletion would take the next night's disk budget.

An extension only increases the cutoff, so a delayed request cannot undo a later one. It increments `state_version`, which
names the workers' copy of the job. Without that, a loss of the metadata restores the old cutoff; the test fails with that
bug planted.

## Unique names

An index from name to job would miss the open jobs of release 0.1.0 and every job that is recovered from the workers.
Instead, a creation reads all jobs, and is conditional on one key that every creation writes. That key also holds the time
for `NoRecentJob`, which a deletion therefore does not reset. The initial centers are stored before the request, so a
refusal writes a tombstone. It releases them, and keeps a duplicate of the request from succeeding later.

With the condition removed, eight concurrent requests to two real coordinators showed the bug in only one of three rounds.
A second test therefore interleaves two creations step by step. The first one later found that a repetition of a refused
request was told that its centers were missing, because the tombstone had released them. It now gets the same refusal.

## Alerts

`jobs{state="failed"}` was not enough for an alert. It stays above zero while any failed job is kept, and its increase is
hidden when retention deletes another. The rules use a timestamp per job instead. promtool evaluates each rule on written
series, and all of them on the metrics of a real coordinator, so a renamed metric or label fails a test.
