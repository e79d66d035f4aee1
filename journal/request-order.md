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
