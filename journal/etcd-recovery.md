# etcd: two lost members of five, and releases without TLS 1.3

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
