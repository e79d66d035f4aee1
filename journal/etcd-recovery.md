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
them, and a coordinator names the cause when a server answers with a protocol version alert. No such binary was available:
the tests use stubs that print these versions, and a real TLS 1.2 server.
