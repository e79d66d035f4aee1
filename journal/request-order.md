# The order of delayed requests

A client repeats an unanswered request at the next coordinator, and the first copy stays in the paused coordinator's socket. Model-run tests showed such
copies undoing a later `retry`, `cancel` and upload. An audit of every request type found four more: a withdrawal, an extension, a deletion and a readmission that
had timed out could take effect after a later confirmed request, and a creation could take the name of a later job.

| Option | Why not |
|---|---|
| A deadline in the request | It rests on clocks, and a pause between the check and the write defeats it. |
| Dropping the requests of closed connections | A proxy can deliver the bytes before the close. |
| A request id | It stops a second effect, but not a first effect after a later request. |
| The job's `state_version` as a condition | A `retry` of a running job changes nothing, so an earlier `cancel` that timed out could still follow it. It does not cover uploads or workers. |
| A sequence number from a write to the store | It orders correctly, but costs a further write per request. |

The chosen design: the client reads the store's revision and generation, and puts them in the request. The request's transaction writes a fence key of its
subject, conditional on that key being no newer than the revision. A request that finds nothing to do writes the key too. The keys have no copies on the workers:
a recovery starts a new generation, which makes every earlier revision stale.

A live client whose request is stale reads a new revision and repeats it, since its call is concurrent with whatever overtook it. For `cancel`, `retry` and
`readmit-worker` it does so only if it has sent one copy, because those could otherwise take effect twice; it then reports an unknown outcome.

The first version kept the keys under `data/<job>/`, where the simulation requires every record to be written once. They now have their own prefix.

Cost, by count: one more round trip and one read per change, and one write for a change that had none.

## Rollbacks

"A recovery starts a new generation" was not enough: a rollback that loses no record of the workers needs none, and
[revived delayed requests](bugs/rollback-revives-delayed-cancel.md). These options were compared by reasoning.

| Option | Result |
|---|---|
| A random value in the fence key instead of a revision | It covers repeated revisions, but not the lost key of a request that changed nothing. |
| A record on the workers for each request that changes nothing | It covers only that lost key, and a holder could add records without a limit. |
| A reconciliation after every possible rollback | Every error of the store would cancel all attempts, and every failover would report an unknown outcome. |
| The revision names its coordinator's epoch | Chosen. A delayed copy has no client that could renew it. |

A renewal keeps the generation and takes the lower of the two numbers. With the new number, a request could take effect twice. With the old one, a
duplicate of the renewed request could follow a later request whose revision repeats. The epoch is checked directly before the transaction, because a
coordinator can be paused inside a request.

This needs a coordinator that notices every rollback of a write that it has seen. Comparing versions [did not](bugs/later-writes-conceal-rollback.md).
One assumption remained: if the later request and its rollback both fall between two of that coordinator's reads, the store has the same bytes as without them.
Reads are 50 ms apart, and an error or a gap of 5 s starts a new epoch. So it takes a SQLite file that is overwritten in place during a shorter pause.

Only a record on the workers can reveal that. A trial increased the job's `state_version` for each repeated upload, seal, cancellation, retry and extension. It passed
the test of that case and 52 simulated recovery tests, and was not run further or merged. By reading, it has three drawbacks. It leaves out succeeded jobs and
readmissions, which have no such record. Every repetition needs Q writable workers. The tests of fences, whose later receipt is a repetition, would no longer depend on the fence.

## Rollbacks that no coordinator notices

The generation record solves it, and has only the second drawback. After its write, a request increases the generation number twice, and waits for Q workers
of each group. A store without the request's fence key then has an earlier number. Its coordinator either sees the workers' reports and reconciles, which makes
the delayed request stale, or it writes the delayed change first. A quorum refuses that change's records, and the reconciliation drops it from the store.

| Question | Answer |
|---|---|
| Why not `state_version`? | By reading, a delayed deletion that is written before the reports arrive would still win, since a tombstone supersedes every version. |
| Why twice? | A reconciliation trusts a worker that is one number behind, and that worker can have stored the delayed change. |
| Which requests? | Seals, cancellations, retries, extensions, readmissions, named creations, and uploads to an open job under a name that has been used. Those with a change need it too: in the simulation, a delayed deletion followed a confirmed extension. |
| Why not every upload? | A first upload has no earlier request, and the record lists all uploads, so the traffic would be quadratic. |
| What bounds the records? | A worker keeps three fences for each reconciliation and placement. Concurrent requests share their increases. |
| Can a holder starve others? | In the simulation, with four loops of repeated uploads at two coordinators, another job was created, run and deleted within 9 s. |

These increases distrust no worker. The epoch in the revision stays, for revisions that repeat.

Medians on 12 workers with two coordinators and SQLite, in three alternating runs on a heavily loaded machine:

| Request | Before | After |
|---|---|---|
| Repeated upload of 20,000 rows | 64, 36 and 61 ms | 141, 132 and 100 ms |
| Cancellation | 46, 56 and 71 ms | 132, 129 and 128 ms |
