# Which job a name refers to

## Problem

A name meant the newest job that had it, and no command said which one that was. Two sequences showed the cost:

1. A bank ran its commands before tonight's job existed. `--dry-run` passed, and `job wait` and `download` returned last night's
   result with status 0. `result.json` had no date.
2. A job failed at its cutoff, the next one was created, and `job seal nightly --without HOLDER` sealed the new job, hours early.

## Options

These were compared by reasoning about the guides' commands; nothing was measured.

| Option | Result |
|---|---|
| Always require a date or an id | Breaks every released script and both guides. |
| Refuse a read by a bare name once the job is older than some age | The service does not know the schedule. A bank that downloads at noon and one that starts early send the same request. |
| Let a change select the job that it applies to | `job seal --without` applies to both the failed and the open job, and `job status nightly` would show another job than `job retry nightly` changed. |
| Refuse a change only if that action would alter an earlier job | The first implementation. `job cancel nightly`, meant for the failed night, still cancelled tomorrow's job irreversibly, and a repeated seal still sealed it while the earlier one ran. |
| Count every failed job for ever | One failed night would disable the bare name until someone deleted it. |
| **A name is always the newest match. A change is refused while an earlier match has not ended, or failed after the last success.** | Chosen. A deletion counts every match. A withdrawal counts only open jobs, so that a failed night does not affect the banks' next one. |

A repeated upload by a bare name still returns its receipt after the seal: a holder whose first attempt timed out needs that answer.

## Reads by a bare name

Rejecting the age limit was wrong: a script that started before tonight's job existed still got last night's result with status 0.

| Limit, for a cutoff at 01:00 and the next creation at 18:00 | Result |
|---|---|
| `window_hours` after the job's end | Refuses from about 05:00 after a short job, which breaks the documented morning download. |
| The interval between the name's last two jobs | Unknown on the second evening, and wrong after a repeated night. |
| **12 hours after the seal, and `window_hours` after the end** | Chosen. It refuses from 13:00, and a late job's result stays readable for its window. |

A job without a cutoff that is the only one of its name is exempt, since nothing suggests a successor. Jobs that recur in less than 12 hours still need an id.

## Deletions

A deletion with an unknown outcome must be safe to repeat, but it changes what a name means: `job delete latest` twice deleted two jobs. These options were compared by reasoning.

| Option | Result |
|---|---|
| Refuse `latest` if it matches two jobs, as for other names | A repetition after the next creation still deletes that job. So does one by a bare name, or by tonight's date after the job was created again. |
| Accept only ids | Safe, but it also breaks scripts that delete old nights by their dates. |
| Keep the name and date in the tombstone, and refuse a reference that a deleted job matches | Safe for new tombstones only. A name would work once and then never again, and recovery would have to merge the tombstones' content. |
| **An id, or the only match of a name with a date that has ended** | Chosen. A cutoff cannot be in the past, so the matches of such a reference only shrink. It needs no state. |

A read must not reflect a deletion that a loss of the store would undo. A tombstone has no name, so each name waits for all tombstones, as a named creation does.
2 S + 1 copies in one group suffice, because a reconciliation needs Q reports of each. Requiring them in every group would keep a restarted coordinator that reaches one group
from resolving any name once a job had ever been deleted.

## Misspelt holders

The service has no list of holders: any certificate of the CA is one. A list in `cluster.toml` would change that file on every
host for each `holder add`, and a list in the metadata would make `holder add` need a running cluster and be empty after an upgrade.
The administrator's client therefore checks `required_holders` against the profiles beside its own, as `holder remove` does, and then
against the holders of stored uploads. Without any holder's profile it cannot tell a new holder from a misspelt one, and only warns.

## A seal after the cutoff

A job that had passed its cutoff during a validation accepted every seal request without its checks, and could then fail. The request now
waits for the verdicts that it depends on, as it does before the cutoff. Its `--without` is stored first: otherwise the last verdict would fail
the job just before the request restarted it, and every `job wait` would exit with status 1.
