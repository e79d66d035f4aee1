# Recovery of etcd members without access to etcd's files

## Problem

Release 0.4.0 decided from a member's files whether it could start. It parsed the write-ahead log, scanned the database with a regular expression, and
appended a record that raised the Raft term to the clock. That had run only on etcd 3.4, while the guide recommended 3.5.8. It also left
[two](bugs/old-etcd-member-returns.md) [losses](bugs/rolled-back-etcd-member-splits-store.md), and each patch had moved a race
([the last one](bugs/raised-terms-outvote-intact-etcd-member.md) to starts 6.5 s apart).

All of it protected the audit log, the only confirmed data that the workers lacked. [They now hold it](audit-log.md). What remains only in the store is not
confirmed: leases, task timings and results of an uncommitted iteration, `storing` uploads, copies of batches, request fences, and suspected or excluded workers.
So the launcher needs to keep the store available, and need not keep its history.

## Options

Only the last was built. The reasons against the others are predictions, or measurements of [0.4.0](etcd-recovery.md).

| Option | Assessment |
|---|---|
| No member ever restarts from its disk | The simplest. But each cold start would need a reconciliation, and so Q workers of every group, and an upgrade would discard the old audit log. |
| Seed a new store from one member's disk at each cold start | `--force-new-cluster` keeps the cluster id, and `snapshot restore` needs a second program. A lagging member would cause a rollback without any fault. |
| Restart from the disk, and replace the member if it then fails | Too late. A member with the same ids and a higher term deposes the leader and overwrites a healthy quorum. |
| Keep a store id in a file beside etcd's | It cannot tell an earlier disk of the same store from a lagging one. |
| A supervisor process as the parent of each etcd | Signals to the pid that `cluster status` prints would no longer reach etcd. |
| Rejoin empty whenever a quorum of the others serves. Otherwise restart from the disk, and replace a store that then fails. | Chosen. A doubtful disk never meets a healthy quorum, and one rule covers every way in which a cold start can go wrong. |

## Decisions

- **Serving** needs a write, because two leaders of one term have answered reads while no write committed. The probe deletes a key that does not exist, which adds no
  revision. The members must then agree on the cluster id and the latest receipt, by the coordinators' own comparison.
- **Contents** are compared too, because two histories with equally many transactions end in the same receipt. The client hashes every entry at one revision.
- **`--strict-reconfig-check=false`.** Before 3.5.30, that check refuses an addition while any member is down, which had ruled out this design in 0.4.0. It protects
  the quorum, and a member is replaced only while a majority of all members serves without it.
- **A failed store** needs evidence. The first idea was "a majority answers, and nothing serves". With hosts that start in turn, one lost disk or one member of another store would then end a
  healthy store before its last host has started. So only members with the same cluster id count, and those that have abandoned it. A peer whose client port
  is blocked counts as absent, or a wrong firewall would replace a working store again and again.
- **Discarded files are deleted**, since every restart now discards some. Those of an earlier release are kept once.
- A coordinator's first request after a change of the cluster id fails, so that it asks the workers for new reports.

## What failed

| Observation | Cause | Change |
|---|---|---|
| Two members of five that rejoined concurrently hung for 120 s. | A starting etcd 3.4 asks each peer for its version, and does not yet answer itself. The strict check had kept such starts apart. | A member waits for those that were added before it. The response to its addition gives the order. |
| A killed leader restarted from its disk. | The others were electing, so none served at that moment. | If a quorum runs, the launcher waits up to 10 s for it. |
| A port conflict was reported as a traceback. | The join was retried five times. | Only a join that has listened is retried. |

etcd takes its ids from the first peer that answers, so two stale members of five could block each other. A rejoining member now removes a peer that keeps an outdated membership.

## The audit log of an earlier release

At the upgrade, the members have the only copy of that log, and a stale member with the same ids can overwrite or end their store. That seemed unavoidable: no API reads a
member without a quorum, and two members cannot tell which of them is stale. **Both reasons were beside the point.** etcd serves a copy of a member's directory alone with
`--force-new-cluster`, and logs are merged by union, so no member need be chosen.

| Detail | Reason |
|---|---|
| The copy runs without a peer certificate | It has the member's id, and contacts the peers until it has applied their removal. |
| A member whose copy fails stays stopped. One on whose files etcd exits starts as usual. | A full disk is temporary. A damaged member must be able to rejoin. |
| The export is kept, and a key in the store records its import | The store can also be lost before the workers have their copies. |
| A coordinator reads those keys once a minute | Its scan for entries without copies is otherwise daily. |

## Measurements

A script stopped random members of three or five hosts, and gave each an earlier disk with probability 0.33 or an empty one with 0.12. Before 30% of the steps it replaced the
store by one with the constant token of early releases. It then ran `cluster up` on every host, in turn or concurrently, with etcd 3.4.23 on four loaded cores.
In all 43 steps, every member served the same contents after at most 3 rounds and 108 s.

Release 0.4.0 wrote 100,000 keys of 200 bytes and raised the term. With that store and three members on the same loaded cores, in one run:

| Step | Time |
|---|---|
| A cold start, with the comparison of all entries | 7.8 s |
| The comparison alone | 5.5 s |
| The check of `--restart`, without it | 0.2 s |
| A rejoin with the comparison, after which the member had every key | 11.8 s |

The tests of members and of the store's client pass on etcd 3.4.16 and 3.4.23.

## Costs and limits

- A restart beside a serving quorum copies the store. If a second member of three fails for good between the removal and the addition, the operator must delete the third's data.
- A single stale member with the ids of the current store can still end that store at a cold start. That costs a reconciliation.
- **No binary of etcd 3.5 or later was available.** The newest release of conda-forge was 3.4.16, and Debian 12 has 3.4.23. The options and the join were read in the source of etcd's main branch.
