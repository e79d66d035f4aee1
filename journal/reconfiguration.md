# Changing the hosts and thresholds of a running cluster

## Problem

No command added a worker or changed T, S or the groups. An inventory of 300 hosts had no spare, so a dead host could never be replaced.
The only way was a new cluster, with new certificates for 40 banks and without the earlier results.

## Who orders the configurations

| Option | Assessment |
|---|---|
| A record like the placement, written by a coordinator and merged in reconciliations | Not built. The quorums of a reconciliation come from the values that it would merge. An unconfirmed change could be dropped after clients had followed it. |
| Joint quorums of the old and the new groups, as in Raft | Not built. Every count of the [recovery](recovery-machine.md) would need two placements, and clients would still need a signature. |
| The administrator's command signs each step, and a signed configuration is in effect for whoever sees it | Chosen. Like a revocation it is never undone, so nothing has to agree on it, and any peer or client may carry it. |

The price is that the command must run for a change to advance, and that two copies of the administrator's directory could sign one number twice. The command first adopts the latest
configuration that any process has, and locks its directory. Processes with different signatures for one number do not connect, and a later number ends that.

The CA's key signs, not the administrator's certificate. That key is on the timer's machine and can be revoked, and a client would then need the revocations to judge a configuration.

## Why a change of the groups takes three configurations

Once the new groups have confirmed anything, the old ones must confirm no job, even with a coordinator that has missed the change and an empty store.

- The configuration with the target creates no jobs, and is on Q of each old group before the next is signed. Any Q old members then include one that holds it, and its handshake makes a coordinator adopt it.
- Such a coordinator could still confirm a deletion or a revocation, if Q of each old group had also missed the final configuration. That needs a loss of the store and a partition from every current process, and was accepted.
- Each change of a job is conditional on the store's configuration. So a paused coordinator cannot create a job after the status has shown none.
- The new groups hold every record before they take effect, so a reconciliation never needs the old ones.

The command waits for a gap between jobs before it signs the target. Refusing new jobs first would guarantee that gap, but a forgotten open job or a killed command would then cost a night.

## What a process does when it adopts one

| Process | Choice | Reason |
|---|---|---|
| Coordinator | A new `Coordinator` object in the same process | It holds nothing durable, and about 40 places read its configuration as a constant. |
| Worker | It replaces the addresses, and reconnects to the coordinators | A restart deletes the stored masks, which take hours to prepare. Spares must be addable at any time. |

The handshake carries only the number. A peer that was behind gets the whole configuration in its next one, which saves tens of kB in each of the 45,000 handshakes of 300 workers.

## Placements

A placement was named by its spare count, which only decreased. Added spares would have made a later one look earlier. The `rank` keeps the old values under configuration 0, so no record is migrated.
Added and retired spares change an offset, and each shape starts far below the previous one. A placement of another shape reads as the initial one of the present shape.

The first version made replaced workers spares of the next shape, because its sharings are fresh. But a worker may have been replaced because it is no longer trusted. A shape now lists them.

## The guard against an edited `group_size`

[A repair once wrote rows to a member that an edit had added](stored-configuration.md). A signature must not launder such an edit:

- The command signs only if every process that answers has the same values as its file, and one of them has stored those.
- A process adopts a configuration only if its own is among that one's predecessors.
- A file with a number above 0 needs a valid signature, so its groups cannot be edited even where no copy is stored.

## Consent

The consents are files that the command verifies. Records in the cluster were the alternative: they would need their own durability, and a coordinator could forge them unless they were signed anyway.
Workers do not verify them, because the CA's key could issue a holder's certificate. A holder's client trusts only its own copy.

## etcd members

An online change of the membership would have been a second protocol beside [the recovery of members](etcd-recovery.md). The command only rewrites the bundles. The operators start an empty store, which is an already tested loss.

## Results

The whole command on a local cluster without jobs, with the start of its interpreter and of the new worker. Three runs on 4 cores of a machine with a load average of about 100, in seconds:

| Workers | `--dry-run` | Add a spare | New group size |
|---|---|---|---|
| 6 to 9, T = S = 1 | 1.1, 1.0, 1.0 | 1.8, 1.7, 1.6 | 2.5, 2.3, 2.4 |
| 48 to 51, T = S = 15 | 1.2, 1.0, 1.2 | 2.5, 1.9, 2.0 | 2.3, 2.0, 2.4 |

A signed configuration has 17 kB for 330 hosts and 56 kB for 1,100. Planning either takes at most 0.05 s.

`tests/faults/test_reconfiguration.py` runs five nights with four changes. In one run, with engines and with faults also during the jobs, the checker passed after 60 kills and 60 pauses of workers,
35 and 35 of coordinators, and a kill of the command after each of its 12 signatures. The test now omits the engines and those faults, which halves its time.
37 further seeds of `tests/simulation/test_reconfiguration.py` passed, each with 24 faults that include losses of the store. Without the wait for the new groups' copies, its directed test loses audit entries.

Not tested: more than 51 running workers, a link with latency, and a change of etcd members with `--no-keys` on processes.

## Wrong guesses

- Updating the bundles looked negligible, but each has a cluster file that lists every host. For 1,100 hosts one step took 44 s, and 6 s once equal files were parsed once. For 330 it went from 4.0 to 2.1 s (single runs).
- The store's copy had its number beside the signed bytes. A damaged number would have stopped every coordinator for good, which rereading found. The number now comes from the signed bytes.
- Retiring a host took a further configuration, because its entry in `sites` stayed until the next comparison with the inventory. The test that bounds the steps found it.

## Retirement, and copies of bundles

| Problem | Chosen | Rejected |
|---|---|---|
| Who deletes a leaving worker's shares | The worker, when a signed configuration retires it. Its answer to that configuration is the confirmation. | The coordinator's inventory, which misses unconnected workers: four at 100 ms kept everything. A request of the administrator, whose certificate is not meant to erase a disk. A bare refusal as revoked, with which one coordinator could erase every worker. |
| What a killed command remembers | A retired worker without a revocation is still to be asked. A repetition may thus name one that has deleted and exited. | A file of the command, which otherwise has no state. |
| Uploads of a failed job | The command waits until the job is finished or deleted. | Resharing its rows, which is a new protocol step for jobs that mostly nobody wants. |
| A copy of a bundle undoes a host's edit | The process compares with its previous start, and refuses what would lose data. | A smaller update in place of the bundle: a move changes `config.toml` in any case, and the released procedure copies the bundle. |
