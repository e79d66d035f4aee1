# The metadata store client

## Problem

Coordinators commit uploads and iterations with conditional transactions. A transaction whose response is lost
may have been applied. Sending it again would fail its own condition and report a refusal for a write that
succeeded. So the client must leave a lost etcd member quickly, and must never resend a transaction.

## Options

| Option | Result |
|---|---|
| `aetcd`, `etcd3gw`, `etcd3aio` | Not run. The design review found, in that order: no TLS; synchronous with one endpoint; young. |
| JSON gateway; each transaction goes to the member that answered last | The first transaction after any member loss has an unknown outcome. |
| JSON gateway; a hedged linearizable read selects the member first (chosen) | No transaction failed. It costs one read per transaction. |

Time of the first transaction after the client's current member was lost. Three members, etcd 3.4.23, mutual TLS
on loopback, one shared 32-core machine with a load average near 20.

| Lost member | Without the read (1 run) | With the read (3 runs) |
|---|---|---|
| Follower, SIGKILL | unknown outcome at once | 0.01 to 0.02 s |
| Follower, SIGSTOP | unknown outcome after 10.4 s | 0.32 s (the hedge delay is 0.3 s) |
| Leader, SIGKILL | unknown outcome at once | 1.14 to 1.51 s |
| Leader, SIGSTOP | unknown outcome after 10.3 s | 1.11 to 1.58 s |

A member that fails between the read and the transaction's response still gives `UnavailableError`. Network
partitions were not measured; the tests cover paused members and a member whose two peers are dead.

Median of 200 sequential calls, in milliseconds:

| Store | `get` | `transact` | `renew_lease` |
|---|---|---|---|
| SQLite (WAL, `synchronous=FULL`) | 0.07 | 2.1 | 3.9 |
| etcd | 3.7 | 9.2 | 9.9 |

## Wrong guesses

- **"A lease renewal needs a quorum."** The lost-quorum test showed a renewal that returned a result with two of
  three members dead: the leader renews from its own memory. A renewal is now enclosed by two linearizable reads,
  and counts only if all three responses carry the same Raft term.
- **"The gateway returns a range of any size."** Debian's 3.4.23 returned 6 MiB; conda-forge's 3.4.16 refused
  responses above 4 MiB. Ranges are now read in pages at one revision, and a refused page is requested again at a
  quarter of the entry count.

## Other decisions

- **A separate CA for etcd.** It signs only members and coordinators, so the TLS handshake refuses holders,
  administrators and workers. This needs no etcd users or roles.
- **A reserved key.** etcd checks a lease only in a put. A leased transaction without a put writes the key `0xff`,
  which no UTF-8 prefix covers, so an expired lease also fences deletions.
- **A wiped member gets a new id.** It has forgotten its votes. The launcher bootstraps once, records that outside
  the data directories, and afterwards removes and adds any member without a write-ahead log. With two wiped
  members it refuses to start, because a new empty cluster would hide the loss of committed metadata.
- **SQLite commits a lease's expiry before a read reports it.** If reads only filtered by time, a concurrent renewal
  or a clock step could make a deleted key reappear. One limit remains: a coordinator that is paused inside a write
  transaction blocks the other coordinators' writes until it resumes.
