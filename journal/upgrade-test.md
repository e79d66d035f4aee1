# The upgrade test reads an archive that the release wrote

## Problem

Release 0.2.0 changes the share layout and several records. Jobs that 0.1.0 stored must still download and run.

## Options

| Option | Assessment |
|---|---|
| Check out and build the release in the test | Needs git history, a second environment and the network. |
| Write old-format data with today's code | Tests our memory of the format, and changes along with the code. |
| **Commit a cluster directory that the release wrote** | 123 kB. Its SQLite file still has the write-ahead log of the crash. |

## Decision

The archive has no certificate or private key. The test issues new ones, so nothing expires. Holders have saved
fingerprint keys, as after a key replacement, and a fixed vector covers the derivation from a key file. The expected
centers and labels come from the release's reference, so a change to today's reference cannot hide a difference.

The test starts from the SQLite file, from a snapshot that is older than the workers' records, and from the workers'
records alone. A repaired share must equal the lost one byte for byte. Then one other worker per group is killed, so that
every quorum includes a repaired worker. The archive has no etcd data directory; both stores hold the same records.

Two guesses in the first version were wrong, both without metadata: reconciliation removes a superseded job record from
the workers, and an unfinished upload can be planned again in another group.

## The procedure needs the release's code

An archive cannot show what two releases do to each other, or that the guide's commands work on an old installation. So
`test_procedure.py` does build the release, from `git archive`. It needs no network: the second environment borrows the
libraries and setuptools of the tests' environment. It is skipped in a clone without that commit, where the archive test
still runs.

The release runs a night by its own guide, on three etcd members, with its own keys and signed certificates. The test then
runs the section "Upgrade" of today's guide, which installs today's source over the release with pip. Clients and workers
are tried on the wrong side of the upgrade in both directions. Coordinators of two releases on one etcd are not tried: no
handshake separates them, and the guide forbids it. On a busy machine the test took 112 s, 12 s of it for the release's build.
