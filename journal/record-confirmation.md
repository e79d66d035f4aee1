# What a response may confirm, and which record wins in a recovery

## Problem

Independent, model-run tests lost or undid confirmed data in about twenty ways (`bugs/`). The design of
[metadata-restore.md](metadata-restore.md) had four weaknesses behind them:

1. A response waited for "Q or all responsive workers", and for at most 2 s. With no responsive worker, that is no copy.
2. The store was compared with the workers once per second, and trusted after one report. Requests and deadlines read it
   directly in between.
3. Records were compared by name. The store's version won every tie, and garbage collection followed it.
4. The list of workers that had missed a reconciliation was only in the store.

## Options

These were compared by reasoning; only the chosen ones were built.

| Question | Rejected | Chosen |
|---|---|---|
| Noticing a rollback | A session key or a highest revision in the store: a coordinator that was paused at the snapshot's revision sees a perfectly continuous store. Only the workers know better. | Every report is compared before the next response or job transaction. After a start, a store error or 5 s without a response, the reports must answer a new request. |
| A coordinator with stale reports | A round trip to the workers before each transaction: no status with all workers down, and still a race. | Workers refuse a seal or job record that lacks what they hold, and any record of an earlier generation. The wrong write then stays in the store, is never confirmed, and loses the reconciliation. |
| Comparing content | A digest in each name: every stored name changes, and a stored digest cannot survive a new field. | Workers compute digests at their start, after migration, and report them. Nothing stores a digest. It covers every field except a listed few, so a new field is compared and restored by default. |
| Conflicts | The store wins, as before. | The version on more workers wins. A lone dissenting copy is replaced without a reconciliation. |
| Reads with more than S down | Unavailable: the status must say `paused`. The last state that this process saw on a quorum: another coordinator may have shown a later one. | A state on 2 S + 1 workers of each group is shown, since any Q reports include it after S lost disks. Below that, the state under `reported/<job>`, which is written before any response shows it. |
| An outage of the store | Hiding all jobs until the next comparison: every failed request would cancel the running attempts. | Attempts continue. Responses, job transactions and deletions of objects wait. |
| Divergent workers | Trusting only the workers with the latest generation, as in viewstamped replication: one of them with a damaged disk would erase records. | The generation, with its absent workers, is a record. A copy counts towards Q only on a worker that also holds the generation and the placement. |
| Who reconciles | Takeovers after fixed delays, which aborted each other. | A leased key. |

A job transaction is conditional on the generation, and a response checks the store again after its copies. So a reconciliation
either finds the copies, or the client gets no confirmation.

## Absent workers

A rollback that removes only unconfirmed writes looks like no rollback to Q workers. A further worker can still hold such a record, and it
[won the next merge](bugs/unconfirmed-change-returns.md).

| Option | Result |
|---|---|
| Drop a record that Q workers lack | Undecidable if its holder is one of only Q reporting workers. |
| Increase `state_version` with each repetition | It covers neither a tombstone nor two unconfirmed changes. |
| Reconcile whenever a worker misses a comparison | Every stall with a worker down would cancel all attempts. |
| A fence: a generation record with the absent workers, under the same id | Chosen. It is written only before a change is confirmed. Attempts keep the number of the activation as their rank. |

The first version still trusted the absent worker, because a generation's digest was only its id. The second wrote no fence if
nobody was absent, which [missed copies in the network and in snapshots](bugs/unconfirmed-change-crosses-fence.md).

## Cost

Virtual milliseconds in the simulation, with 6 workers and 2 ms of latency: the median and the maximum of 9 seeds, directly before
and after the change. Real processes were not timed, because the machine was overloaded.

| Operation | Before | After |
|---|---|---|
| Create a job | 196, 228 | 236, 368 |
| Upload | 710, 861 | 675, 915 |
| Status | 20, 23 | 21, 25 |
| Seal | 100, 257 | 148, 228 |
| Three iterations | 2,604, 2,785 | 2,571, 2,729 |

- Each request and each job transaction reads the store once more. The first response about a new state writes once more.
- A worker reads all its records at its start. That was not timed for a large history.
- With more than S workers of a group down, no change is confirmed.
- A coordinator that restarts or loses its store with fewer than 2 S + 1 workers of a group answers nothing about jobs,
  unless another group has Q. In a single group of 3 S + 1, that is whenever more than S are down, even if a result could be decoded.

## Limits that break no promise

Each needs more than S faulty disks in a group, and costs only time.

| Limit | Evidence | Why it stays |
|---|---|---|
| An earlier disk revives a complete upload that was lost, if the store is lost too. The seal then waits 10 minutes. | Simulated, with a shorter timeout: the result was correct. Nothing was revived with an intact store, or after a withdrawal. | The other disks may return too. `job seal --without` ends the wait. |
| A coordinator that starts while more than S workers cannot read a record changes no job, and with fewer than 2 S + 1 others shows none. | Simulated with 2 of 4: the error names them, and the job finished after one of the files was deleted. | Those files may be the last copies. |
| A worker with the uploads of a job that no other one knows counts as down. | `test_records_of_only_one_returning_worker_cause_no_endless_reconciliation` | Trusting it would require deleting the last copies. |
| Another program on a full disk can take space that the reserve has released for a record. | Seen once: 96 KiB in 789 repeated uploads. At that rate, 8 MiB last for about 67,000. | Releasing and using the space are two steps. A worker with a full disk counts towards S anyway. |

## What went wrong

`tests/simulation/test_recovery_histories.py` rolls the store back, forward and to empty under random faults. 9 of its 24 seeds
fail on the earlier code. The new code passed the first 100 seeds, and later ones found two more bugs:

- [An attempt under a lost lease blocked its group](bugs/lost-lease-blocks-group.md). The earlier code had this too.
- A reconciliation distrusted every worker that still differed from the store after the merge. If the store was rolled back
  during the merge, those were all workers, and the job was reported as unknown. Now only the holders of a record that the
  merge rejected are distrusted.

A job whose seal had too few copies first showed as `open`. Seed 62 of the schedules requires `paused`, which it now shows. In seed
30003, a coordinator that was cut off from one group showed an old state for ever, because no client asked the other one. The
other now updates `reported/<job>` by itself in that case.

Deletions, revocations and replacements first needed S + 1 reports. A test then could not rebuild a group that had lost five of
six workers after the coordinator's restart.

Several tests had paused more than S workers to hold a task back, and then expected a confirmation. Two test functions had edited jobs
in the store, which is now repaired as damage.
