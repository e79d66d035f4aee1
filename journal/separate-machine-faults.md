# Faults on separate machines

## Problem

The tests in [fault-testing.md](fault-testing.md) run on one machine. They cannot drop unsynced writes, partition a
network, change a system clock or return `ENOSPC`. This run did all four, on commit 332a2fe. The model that ran it had
not written the system.

## Setup

- 24 one-core virtual machines with one worker each: two groups of 12, T = S = 2, Q = 10, `--worker-memory 64`.
- 3 one-core virtual machines with an etcd member each. Two of them also ran a coordinator.
- One two-core virtual machine for the clients: an administrator and 3 holders. It was never powered off.
- Traffic passed through tunnels with an MTU of 60,000 bytes and a round trip of about 2 ms. Processor speeds can differ
  by a factor of 2 between these machines, so the times are indicative.

Two workloads ran concurrently through one fault schedule, once:

```sh
python -m tests.faults.workload --profiles DIR --history h1.jsonl --seconds 428 --seed 1 --rows 20000 --iterations 6
python -m tests.faults.workload --profiles DIR --history h2.jsonl --seconds 428 --seed 2 --rows 1500 --iterations 3
```

## Verdict

The checker of commit 332a2fe, with its default tolerance for clock skew, exits with status 0 for both histories.

| Promise | Seed 1 | Seed 2 |
|---|---|---|
| 1. Acknowledged uploads are kept; others are wholly in or out | OK, 12,222 checks | OK, 11,639 checks |
| 2. Committed results never change or vanish | OK, 14,707 checks | OK, 12,917 checks |
| 3. Bit-identical to centralized Lloyd | OK, 2,450 checks | OK, 1,743 checks |
| 4. Privacy | NOT CHECKED | NOT CHECKED |
| 5. Iterations finish, or jobs pause and resume | OK, 36 checks | OK, 54 checks |

The histories have 45 jobs, 180 committed iterations, 1,609 downloads and 21.9 million compared labels. Of 61 uploads
whose first outcome was unknown, 47 were finally included. 43 jobs succeeded. The other two had no upload before their
cutoff (see Findings).

The workload records no `window` events. The 13 windows marked below were taken from the schedule, and passed
`check_window` on the statuses of both histories together.

A checker must match the commit under test. The one of commit b83f0de expects that a holder cannot see the names of
other holders' uploads, which 332a2fe did not implement yet. It reports promise 1 as violated in 2,553 checks of these
histories; the 10 that it prints are all visible names.

## Faults and recovery times

"S workers" means S in each group at once. A commit is timed when a client first sees it. The median interval between
commits was 1.7 s, and a longer one can include the uploads of a new job.

| Fault | Duration | Window | Observation |
|---|---|---|---|
| Power loss on all 27 service machines, twice | 2 s each | | First commit 5.6 s and 7.1 s after `cluster up` began. |
| Power loss on S workers | 18 s | progress | No interval between commits above 4.5 s. |
| Power loss on a coordinator and its etcd member | 20 s | progress | First commit 7.7 s after the loss. |
| Power loss on the third etcd member | 9 s | progress | No interval above 4.5 s. |
| S workers partitioned from all others | 16 s | progress | No interval above 4.5 s. |
| The same, only their outgoing packets | 10 s | progress | Longest interval 5.4 s. |
| S + 1 workers partitioned from all others | 19 s | paused | `paused` after 3 s. First commit 10 s after the heal. |
| Packets from the other workers to S workers dropped | 18 s | progress | Longest interval 6.3 s. |
| S + 1 workers partitioned from the other workers only | 18 s | paused | `paused` after 9 s, with the failing links. `running` 10 s and first commit 14.5 s after the heal. |
| A coordinator partitioned from the workers, not from etcd | 18 s | progress | First commit 5 s after the start. |
| The other coordinator, only its outgoing packets | 16 s | progress | First commit 9 s after the start. |
| One etcd member and its coordinator partitioned from the other members | 18 s | progress | First commit 9 s after the start. |
| All etcd members partitioned from each other | 13 s | | No commit. First commit 1.7 s after the heal. |
| Clients partitioned from S workers | 14 s | progress | Uploads took 3.2 to 4.5 s. |
| Clients partitioned from S + 1 workers | 8 s | | Uploads waited, and finished 7.5 s after the heal. |
| All of the next three at once | 35 s | progress | No interval above 4.5 s in the window; one of 7.1 s directly after it. |
| - Clocks: 2 workers +1 h, 2 workers -1 h, a coordinator +30 s | 53 s | | One job creation was refused: "the cutoff has already passed". |
| - Full disk on 2 workers of one group and 1 of the other | 53 s | | 680 `ENOSPC` warnings. |
| - A second worker of that other group destroyed, and replaced by an empty machine | 45 s | | All 24 workers were ready at the end. |

## Findings

### TCP backoff delays recovery after a partition (see the second run)

- **Symptom.** Jobs resumed 9 to 10 s after the heal of each partition that had paused them.
- **Probable cause.** Connections survive a partition, and the kernel doubles their retransmission timeout from about
  0.21 s. Retransmissions are then due about 13 s and 27 s after the first loss. Both jobs resumed 28 s after their
  partition began, and a blocked upload finished 13.3 s after it began. No packets were captured to confirm this.
- **Prediction.** The delay can be as long as the partition, up to Linux's limit of 120 s. It costs time only.
- **Options, not tried.** `TCP_RTO_MAX_MS` caps the backoff, but needs Linux 6.15. A process could redial when `TCP_INFO`
  shows repeated retransmission timeouts. `TCP_USER_TIMEOUT` also closes connections to a paused peer with a full receive
  buffer, which the design keeps open.

### Faults can delay an upload past a near cutoff (by design)

Two jobs with a cutoff about 3 s after their creation failed with "no rows were uploaded before the cutoff". Their
uploads were refused after 6.5 s (a coordinator could not reach the workers) and 4.5 s (the clients could not reach S
workers). No acknowledged upload was lost.

### A partitioned coordinator reports `paused` briefly

While one coordinator could not reach any worker, a job was `paused` for 3 s with "group 0 has 0 responsive workers",
although every worker was up. It ran again before the partition ended.

## Upload over a slow link

With the faults healed, the client had a 40 ms round trip (41 to 44 ms measured) and a cap of 200 Mbit/s. One holder
ran `synthetic upload` with 500,000 rows of 32 features, which is 528 MB of shares (computed). The time covers the whole
command. The target is a utilization of at least 80%.

| Run | Congestion control | Time | Client's interface counter | 528 MB / time | Utilization |
|---|---|---|---|---|---|
| 1 | BBR, the machines' default | 27.8 s | 762 MB, 219 Mbit/s | 152 Mbit/s | 76% |
| 2 | BBR | 25.9 s | 768 MB, 238 Mbit/s | 163 Mbit/s | 82% |
| 3 | CUBIC | 24.0 s | 645 MB, 214 Mbit/s | 176 Mbit/s | 88% |

One of the three runs misses the target. The client's counter exceeds the cap because it includes packets that the cap
drops, so it does not measure utilization. Runs 2 and 3 retransmitted 4,448 and 2,099 segments.

In runs 2 and 3, the service machines received 198 to 206 Mbit/s in every second of the steady state, so the link was
saturated. The loss is 1 to 2 s at the start and 2 to 4 s at the end. In run 2 they received 524 MB, which is 81%. That
is less than 528 MB, so the client left some shares beyond the quorum to repair, and the last column is an upper bound.
Their counters for run 3 include about 250 MB of other traffic, probably that repair.

## Not covered

- **Several batches per group.** The guess that 64 MiB would split passes of up to 132,000 rows was wrong: every
  pass had one batch per group. Recovery of a partly finished pass from several batches was not tested here.
- Partitions longer than 19 s, and so the keepalive timeout of 60 s.
- Faults were timed by the schedule, not by protocol stage, and each ran once. The total power loss ran twice.

## Second run, on commit eec13a8

The model that ran it had not written the system. The setup differed from the first run in three ways:

- `--worker-memory 2`, so that a pass has several batches per group.
- `deploy/90-coded-kmeans.conf` was applied on every virtual machine before `cluster up`. Their kernel, Linux 7.3,
  accepted `tcp_rto_max_ms = 5000`.
- A third workload with a new seed, and four cores for the clients. The workload now also withdraws uploads.

```sh
python -m tests.faults.workload --profiles DIR --history h1.jsonl --seconds 405 --seed 1 --rows 20000 --iterations 6
python -m tests.faults.workload --profiles DIR --history h2.jsonl --seconds 405 --seed 2 --rows 1500 --iterations 3
python -m tests.faults.workload --profiles DIR --history h3.jsonl --seconds 405 --seed 3 --rows 8000 --iterations 3
```

### Verdict

The checker of the same commit, with its default tolerance for clock skew, exits with status 0 for all three histories.

| Promise | Seed 1 | Seed 2 | Seed 3 |
|---|---|---|---|
| 1. Acknowledged uploads are kept unless withdrawn | OK, 11,189 checks | OK, 12,955 checks | OK, 10,009 checks |
| 2. Committed results never change or vanish | OK, 8,632 checks | OK, 9,370 checks | OK, 8,190 checks |
| 3. Bit-identical to centralized Lloyd | OK, 1,206 checks | OK, 1,675 checks | OK, 1,316 checks |
| 4. Privacy | NOT CHECKED | NOT CHECKED | NOT CHECKED |
| 5. Iterations finish, or jobs pause and resume | OK, 18 checks | OK, 22 checks | OK, 22 checks |
| Jobs with several batches per group | 5, with up to 10 | 0 | 8, with up to 5 |

The histories have 31 jobs, 96 committed iterations, 52 withdrawals, 1,223 downloads and 13.6 million compared labels.
Of 44 uploads whose first outcome was unknown, 30 were finally included. 26 jobs succeeded. The other five had a cutoff
2.8 to 4.6 s after their creation began, and no upload before it. Two of these five ran while no fault was active.

The 12 windows marked below were taken from the schedule, and passed `check_window` on the statuses of the three
histories together. No worker or coordinator logged a traceback.

### Faults and recovery times

The median interval between commits was 2.4 s. The load was higher than in the first run, so the times of the two runs
are not directly comparable: `get_status` of seed 2 took 1.2 s at the 90th percentile, against 0.67 s. One sample showed
95% CPU on a one-core machine with a coordinator and an etcd member.

| Fault | Duration | Window | Observation |
|---|---|---|---|
| Power loss on all 27 service machines, twice | 2 s each | | First commit 3.7 s and 6.5 s after `cluster up` began. |
| Power loss on S workers | 18 s | progress | No interval between commits above 4.1 s. |
| Power loss on a coordinator and its etcd member | 20 s | progress | Its group's lease moved after 7.7 s. First commit after 14 s. |
| Power loss on the third etcd member | 12 s | progress | Longest interval 7.1 s. |
| S workers partitioned from all others | 16 s | progress | Longest interval 6.9 s. |
| The same, only their outgoing packets | 12 s | progress | First commit after 7.1 s. One interval of 10.9 s spans both faults. |
| S + 2 workers of one group and S of the other partitioned from all others | 40 s | paused | `paused` after 3.5 s. `running` 3.3 s and first commit 6.0 s after the heal. |
| Packets from the other workers to S workers dropped | 18 s | progress | Longest interval 6.9 s. |
| S + 2 and S workers partitioned from the other workers only | 18 s | paused | `paused` after 13 s. `running` 4.6 s and first commit 8.8 s after the heal. |
| A coordinator partitioned from the workers, not from etcd | 18 s | progress | Longest interval 5.4 s. It held no group's lease. |
| The other coordinator, only its outgoing packets | 16 s | progress | Both groups' leases moved after 5 s. First commit after 8.0 s. |
| One etcd member and its coordinator partitioned from the other members | 18 s | progress | Both groups' leases moved after 8 s. First commit after 11.6 s. |
| All etcd members partitioned from each other | 13 s | | No commit, and no job was running. Uploads succeeded from 2 s, and the first commit came 12 s, after the heal. |
| Both of the next two at once | 29 s | progress | Longest interval 5.4 s. |
| - Clocks: 2 workers +1 h, 2 workers -1 h, a coordinator +30 s | 29 s | | No job creation was refused. |
| - Full disk on S workers | 29 s | | 199 `ENOSPC` warnings. |

The two partitions that paused jobs were planned as S + 1 workers in each group. The schedule wrongly assumed that
consecutive hosts form a group, but `cluster init` alternates them. Every fault on S workers did hit S in each group.

### Findings

- **Capping the TCP backoff shortens the recovery.** Jobs were `running` 3.3 s after a partition of 40 s and 4.6 s after
  one of 18 s, both within the cap of 5 s. The first run needed 9 to 10 s after partitions of at most 19 s. First commits
  came after 6.0 s and 8.8 s, against 10 s and 14.5 s. This run had no control without the setting, and the code differs.
- **A request can wait for its whole timeout after a power loss (open).** In the two total power losses, 11 operations
  failed with an unknown outcome after the workload's timeout of 20 s, although the service was back within 9 s. The
  client sends a request once to each coordinator and repeats it only if the connection fails. A host that loses power
  closes nothing, so an idle connection probably fails only at the first keepalive probe, after 20 s. No packets were
  captured. It costs time only. Prediction: with the default timeout of 60 s, such a request succeeds after about 20 s.
- **The pause reason can omit the failing links (open).** In the partition between workers, one of four stalled batches
  reported "64 links between workers fail", and three reported "group 0 made no progress". A coordinator publishes one
  reason per job, the last one, so clients saw only the second message.
- **etcd logs a line per request (open).** The busiest member wrote "ignoring common name in gRPC-gateway proxy request"
  at least 41,000 times in 8 minutes, which is about 8 MB.

### Not covered

- Partitions longer than 40 s, and so the keepalive timeout of 60 s.
- The first run's replaced worker, partitioned clients and slow link were not repeated.
- Faults were timed by the schedule, not by protocol stage, and each ran once. The total power loss ran twice.

After this run, members were changed to log only errors, which stops etcd's warning per request. The other two findings are open.
