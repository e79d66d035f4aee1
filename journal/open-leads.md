# Leads that nobody has reproduced or refuted

Model-run tests and reviews of the fixes in 0.4.0 left these. [bugs.md](bugs.md) has the confirmed bugs.

| Lead | Evidence |
|---|---|
| Workers that join late share one reserved incarnation. A restart between two joins might leave a stale pair key, and cost an attempt. | Read |
| On a heavily overloaded machine, a fault test can exceed its timeout. No test reproduces it. | [Seen twice](bugs/unreliable-fault-tests.md) |
| Correct clocks were reported as 12 to 18 s slow, on an overloaded machine. | Seen in 2 of 23 histories |
| One history logged 21 timeouts of attempts on an overloaded machine. | Seen once |
| Concurrent tasks of k-means++ reserve no memory. Five jobs peaked at 433 of 512 MiB. | Seen, within the budget |
| Uploads to different jobs that begin at the same moment may not count each other in the disk check. | Read |
| Just after a full disk was freed and another one filled, three requests were refused, probably with an outdated free space. | Seen once |
| 128-bit integers inside a nested id column are saved as bytes. | Seen once; not with a Polars frame |
| Adjacent texts `PAR1` can get a valid Parquet file refused as a concatenation. | Reported by a test |
| A worker that starts on a read-only disk exits, so it serves none of its intact shares. It then counts as down. | Seen once |
| `cluster up` waits for another worker's hung volume on the same host. | Seen once |
| While full disks stall the validation in an open job, `upload` waits beyond its timeout. | Seen once |
| The recount of a receipt's copies can hold the lock of all uploads for 5 s. | Read |
| `quorum_margins` counts a running worker whose certificate has expired. | Read |
| The recovery of etcd members is untested on etcd 3.5 and later. | Not run |
| With one frozen or failing disk at a time, a reseeding stalled for 64 s on an overloaded machine, and then succeeded. | Seen once |
| A cancellation or a creation with the same name that is stored while a job is being planned is unconfirmed when that job is inserted or refused. | Read |
| SQLite leases use the wall clock, so a backward step may delay a failover. | Read |
| etcd 3.4.8 is admitted, but may be unable to restart after a purge of its log. | Not run |
| Under `cluster up --restart`, one unreadable `config.toml` may stop all of the host's processes. | Read |
| With a shell pattern, a sibling without an extension disables the check of `_metadata`. | Read |
| A process that cannot start a thread resolves a host name on its event loop. | Read |
| With the store of another cluster, `cluster up` sometimes omits the cause of the coordinators' exit. | Seen |
| A restarted `participate` without a saved upload takes an export that has lost a part for a complete one. | Seen; its files are a valid export |
