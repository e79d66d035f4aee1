# Refusing a start whose parameters contradict the stored shares

## Problem

Nothing stored T, S or the groups. After an edit of `privacy_threshold` in `cluster.toml`, the cluster reported ready, and earlier results failed with
an internal error. By the code, an edit of `group_size` is worse: the secrets are at the points from n, so with a greater n, a repair would give
the new member the value at a secret's point.

## Where the configuration is stored

| Option | Outcome |
|---|---|
| A key in the metadata store | Rejected. The store can be lost, a worker cannot read it, and a coordinator reads it only after `cluster up` has returned. |
| A record on the workers, merged in reconciliations | Rejected. The quorums of a reconciliation come from the values that it would check. |
| A file that each process writes at its first start | Rejected. A worker with an empty disk would store an edited value, and then refuse the undone edit. |
| A file that `cluster init` writes, or that a process writes once its peers have confirmed the values | Chosen. |

`config.stored` is beside each `config.toml`, so that `cluster up` can refuse before it starts or changes anything, without reading a data volume that may
hang. A worker has a second copy in its data directory, for a reinstalled host. A snapshot has one too. A copy with a wrong checksum counts as absent,
because a flipped digit would otherwise refuse every start.

## One edited host without a stored copy

Workers and coordinators exchange their configurations in the connection handshake, and do not connect if those differ. A field in the heartbeat was
the alternative. It would not cover the links between workers, and every handler would have had to ignore such a worker.

A process without a copy takes a configuration as the one in effect if a peer has stored it, or if Q workers have it. It stores its own if that is the
one, and exits otherwise. A process with a copy never exits because of a peer.

## Data of earlier releases

| Record | Constraint |
|---|---|
| A job's `surplus_count` and `segment_row_count` | An upper bound on T and S, and a multiple of 4 L |
| The name of a segment, from 0.2.0 | It is a hash that includes the share's size, and so gives L unless the upload is tiny. |
| `initial_centers`, `batch_sizes` | The group count |
| A placement, after a replacement | The group size and count |
| A fence's `spare_count`, from 0.4.0 | The worker count minus the members, and so the group size |

A worker without a copy searches for the fitting configurations with the fewest changes, and refuses to start if its own is not one. If none fits, an
earlier release has run jobs under several, and the start is accepted: a refusal could not be undone. Only records are used, because all members have them.
The groups of a worker's own shares would tell more, but only to a few workers, and the others would store the edited values meanwhile.

On clusters of 0.4.0 with 8 workers and a group of 6, with and without a replacement, four edits were refused and left no copy, and the result was identical
afterwards. The records cannot tell an edit that keeps L and E, such as S from 1 to 0 in a group of 6. That one changes no point and no degree,
so the shares have the same distribution under both values, and remain right.

## An added worker received the rows

The fence's `spare_count` was assumed to fix the group size for data of 0.4.0. It does not if a worker is added too, which is the natural edit. On real processes,
a group of 6 of that release was started as one of 7. The repair wrote the rows of an open job in plaintext to the new worker, and a download showed every center as withheld.
A run of the open job stopped at the check of its counts.

An added member and a last member that has lost its disk have the same files, and so do their peers. Only a share at a position proves that the position existed.

| Option | Outcome |
|---|---|
| Open the polynomial of the rows' weights, which are public and 1 at each secret's point | Not built. It decides the size, but a finished job has no rows. |
| Repair only below the highest position that holds the object | Not built. The last worker could never be repaired. |
| Wait with the whole start for the last worker | Not built. An upgrade would not tolerate S workers down. |
| The coordinator refuses each worker above the highest position that has proven itself, and nothing is stored meanwhile | Chosen. Jobs run, with that worker counted as down. Only a last worker without shares in every group needs `confirmed_group_size`. |

A worker with shares of another group than its configured one refuses to start, which covers a lowered size and several groups. A download checks that all slots
hold the same centers within their range, which fails at any other points. Empty spares do not count towards the quorum that proves a cluster without jobs.

That refusal did not cover several groups. With two groups raised from 6 to 7, only worker 6 refuses to start. Workers 7 to 11 hold the points 1 to 5 under the positions 0 to 4,
so the added worker 12 has the proven position 5 and the point 6. In the simulation, the repair gave it the rows. A worker without shares is therefore admitted only if its index
would be in its group at the lowest size that is still possible. A worker with shares is always admitted, so unchanged groups keep their quorums without their last workers.

An independent test found a third way, on real processes. A quorum of *any* group without jobs counted as the proof that no share depends on the size. If the edit also adds a group,
that group is such a quorum. The records contradict the group count unless every job is open and has no initial centers, as a first job with k-means++ is. With 6 workers
of 0.4.0 started as two groups of 7, worker 6 got the rows. Now only group 0 gives that proof, since it contains the earlier group 0 at any greater size. If the added workers alone are
its quorum, then S is at least the earlier size, and a repair needs more senders than have a share. [Upgrade checks](upgrade-checks.md) lists the other edits that were tried.

## Numbered configurations

A file has a list of configurations, each with a `number`, and the last one is in effect. The handshake and the snapshot carry that number. Today it is
always 0. A reconfiguration can append to the list, and `ConfigurationGuard.check_greeting` is where a process would find that it has missed one.
