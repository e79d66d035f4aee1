# etcd: two lost members of five, and releases without TLS 1.3

Release 0.5.0 keeps the election of the token and the check of the release. [etcd-api-only.md](etcd-api-only.md) replaces the rest.

## Problem

A member that lost its disk removes its old id and adds a new one. Before 3.5.30, etcd refuses an addition while any
other member is disconnected. With two lost members, both must be removed before either is added, so the first joins a
cluster of four. The launcher always passed all five as `--initial-cluster`, and etcd exits if the counts differ. The
launcher also started etcd first, so that error kept the host's workers stopped.

## Decision

- The initial cluster is the member list in the add response. With the fixed list restored, both recovery tests fail on
  etcd 3.5.16. They pass on 3.4.23 and 3.5.16. No later release was available.
- Removal, addition and start are retried together for 60 s, because another host can change the membership in between.
- A host never removes another host's member. That would let one host rejoin alone, but it cannot tell a lost disk from
  a host that is switched off, and removing an intact member discards a copy. The cost: before 3.5.30, the first host
  fails until the second has run `cluster up`, and its error says so.
- Workers and coordinators start before a rejoin, and keep running if it fails. Only the first bootstrap comes before
  them, so that a missing or unsupported etcd is refused with nothing started.

## TLS 1.3

etcd 3.5.0 to 3.5.7 cap TLS at 1.2. So do builds with Go 1.12, unless TLS 1.3 is switched on in the environment. Allowing
TLS 1.2 for them was rejected, because every other link requires 1.3. The launcher reads `etcd --version` and refuses
them, and a coordinator names the cause when a server answers with a protocol version alert. The tests use
stubs that print these versions, and a real TLS 1.2 server.

## Checks with real old binaries

| Binary | Result |
|---|---|
| conda-forge 3.3.15, Go 1.12.5 | `cluster up` exits with status 1, names both versions, and starts no process. |
| conda-forge 3.4.3, Go 1.13.10, and 3.4.16, Go 1.13.15 | Accepted. Both tests of two lost disks pass. |
| 3.5.0 to 3.5.7 | **Not checked.** Debian 12 has 3.4.23, and the newest release that conda-forge offered was 3.4.16. |

So the version parser, the refusal and the recovery before 3.5.30 have run against real releases. That 3.5.0 to 3.5.7 lack
TLS 1.3 has not been observed here. Nor has the refusal of a 3.4 built with Go 1.12, because 3.3.15 is refused for its release too.

## A new identity for each bootstrap

An [old member](bugs/old-etcd-member-returns.md) won elections in a new store. Only the first and the last option were built.

| Option | Result |
|---|---|
| A random id in the store, which `cluster up` compares with a member's files | It needed a running quorum, so it missed every cold start. Removed. |
| Coordinators check that id | Too late: the old member has overwritten the others' logs by then. |
| Remove the absent members after a bootstrap | A member that once rejoined has an id that the new store does not know, and cannot remove. |
| A token from a counter or the date | A new bundle has no counter, and hosts start on different days. |
| Each host starts etcd with a running peer's token, or else with its own | Hosts that start together, or before a firewall is open, never form a quorum. |
| A small program holds the member's ports until a majority votes for one random token, and then executes etcd | Chosen. Later members read the token from the initial member names, which `/members` returns without a quorum. |

If a winner's etcd takes over 15 s to start, the others can choose a second token. That cannot split the store, because each member starts with
one token and a store needs a majority. The winner rejoins at its next `cluster up`.

## The order of the proposals

At first the lowest index won, and each follower excluded a proposer for 30 s after it had failed. The followers' exclusions did not overlap, so
[two crashing members](bugs/crashing-members-delay-etcd-bootstrap.md) kept winning. These are 1,000 simulated elections of five members that start within
20 s. Members 0 and 1 exit whenever they win, and return after 1 to 10 s.

| Rule | Median | Maximum | Over 120 s |
|---|---|---|---|
| The lowest index, with exclusions of 30 s | 54 s | 628 s | 127 |
| Exclusions of 60 s, which start when the proposer returns with another token | 38 s | 437 s | 103 |
| The lowest sequence number, which a member sets above the votes that it finds at its start. Chosen. | 16 s | 53 s | 0 |

All members compute the same order, so the chosen rule needs no exclusions. Start times would give that order too, but depend on the clocks.

## Blocked links

Without exclusions, the followers stayed with [a first proposer that could not read their votes](bugs/etcd-election-follows-blocked-proposer.md).

| Option | Result |
|---|---|
| Skip a proposer that has had a visible quorum for 15 s | Not built. It misses a proposer that holds one vote of the three that another needs. |
| A member proposes only while it reaches a quorum | Not built. It can reach two members while two others follow it. |
| Count only links that work in both directions, and follow only a proposer that has a quorum of them | Chosen. Each neighbor of the first such proposer votes for it within 15 s. With two crashing members, the median is 18 s and the maximum 50 s. |

## Stores of earlier releases

Two stores that releases before 0.4.0 bootstrapped on the same addresses have the same cluster and member ids. Only their contents differ.

| Option | Result |
|---|---|
| Before the member starts, compare its database with the first 256 keys of a running quorum | Chosen. A member of the same store has no later revision, and has every key that is unchanged since its last revision. So a lagging member keeps its id. It misses a member whose store ended before the revision of each of those keys. |
| Let every such member rejoin empty if the others run | Not built. At each upgrade, the fourth of five members could not rejoin before etcd 3.5.30 while the fifth is down. |
| etcd's `--experimental-initial-corrupt-check`, for a start without a quorum | Failed on 3.4.23, with the old member started first. All three members ran and none answered a read, as without it. |
| Hold each such member back until a majority has compared its files | Not built. A running etcd serves no key without a quorum. So if one of three hosts failed during an ordinary upgrade, the last could not be compared, and the store would stay down. |
| Rewrite the cluster id in the log from the store's contents | Not built. Members that lag differently would derive different ids. |
| [Raise the term to the clock](#terms-after-a-rollback) at a start without a quorum | Helps only after the first such start. The old member had the higher term and started first, in 3 runs each. Its keys entered the new store in 3 without this change, in 3 if it took part in the first start, and in none after that start. An election compares the terms of the last entries, which the first start has not yet raised. |

## Terms after a rollback

[A member with an earlier disk](bugs/rolled-back-etcd-member-splits-store.md) has forgotten its votes. With a lagging member, it elected a second leader in
the term of the paused third. After that one's return, both leaders sent entries to one follower.

| Option | Result |
|---|---|
| A member votes only after it has caught up with a quorum of the others | Not built. Of three members, both others would have to run, so the store would stay down after a restart while one host has failed. |
| Detect the earlier disk by inode numbers, or by a file outside `data` | Not built. A snapshot of the block device restores those too. |
| Add a constant or a random number to the term at each start | Not built. The lost history can have had as many starts, or more. |
| Append a state record with the clock's microseconds as its term to the write-ahead log, unless a quorum answers a read | Chosen. Raft allows a member to adopt a higher term at any time, so a wrong clock cannot harm a store without a rollback. |
| With it, let a member rejoin that knows a reachable leader's term, has none of its entries and receives no snapshot, for 10 s | Chosen. With distinct terms the third member rejects every entry, and the comparison of keys can miss it. |

In these runs, the paused member was the leader and had the longer history.

| Measurement | Before | After |
|---|---|---|
| Whole cluster: the store stopped after that member's return | 2 of 2 | 0 of 2 |
| etcd alone: writes failed after its return | 4 of 4 | 0 of 8 |
| etcd alone: after `cluster up`, the others had a key of the lost history | 4 of 4 | 0 of 8 |
| etcd alone: after `cluster up`, all members had exactly the majority's keys | 0 of 4 | 8 of 8 |

With only the raised term, `cluster up` repaired 2 of 4 stores and took up to 142 s, because each comparison waited for the member that answered no read.
A comparison now ends once the remaining members cannot change its result, and a repair took 1 to 32 s.

Two or three members were killed 20 times per run during writes of up to 1 MB, across five log segments. Each start raised the term, and no confirmed key was
missing, in two runs with etcd 3.4.23 and one with 3.4.16. Parsing the last segment took up to 0.7 s. **No binary of etcd 3.5 or later was available.**
