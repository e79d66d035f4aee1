# Independent histories with sites, engines, leader masks and reconfigurations

## Problem

Engines, leader masks, speculative batches, narrow scores and the shorter start had each run under faults, but separately, mostly in the simulation, and in their authors' tests.
The history checker could not follow k-means++ or a warm start. A model that wrote none of these features, nor outcomes or `cluster reconfigure`, built two soak tests for them.

| Option | Outcome |
|---|---|
| Adapt the [earlier independent checker](recovery-histories.md) | Ran once. It has more kinds of requests, but no sites, and it is not part of the project. |
| **Give the workload and the checker of `tests/faults` all starts, per-feature bounds and outcomes, and run them on the emulated sites** | Chosen. CI runs neither soak. |

`tests/faults/start_model.py` was written from `docs/protocol.md` alone. It agreed with the service in its first run, and again after added clusters were documented.
No history had a warm start with a new holder, so the projection and an untrusted fallback are modelled but not compared.

## Promises and their checks

| The documents promise | Check of the history |
|---|---|
| An acknowledged upload is kept, and is wholly in or out | Receipts, withdrawals and every status, also in races with the cutoff. Uploads with invalid shares are refused. |
| Committed iterations never change or vanish, also across a change of the groups | Every read reflects the earlier ones. Every iteration is downloaded at the end, and after each change. |
| Results equal Lloyd, whether a pass was speculative, used masks or ran in an engine | Every download, against integer Lloyd from the model's `C_0`. Rows and centers are at the bounds of features whose ranges differ up to 1,024 times. |
| Centers that fail the release rule are withheld, and a mask serves one attempt | Each download's withheld clusters, and each worker's log of masks |
| A job releases one draw of its noise, only with its final iteration | All holders' statistics are equal at all times, and within the noise's bound of the exact counts. |
| Iterations finish with S workers down | In 30% of the rounds, the faults last until a commit. Every job succeeds, and no process exits by itself. |
| A returned or wiped worker catches up | Each round waits until all are ready, and until the wiped ones have the others' rows and results. |
| `cluster reconfigure` can be killed and repeated, needs no absent worker, and deletes the earlier shares | It must end with status 0 while its worker is still down. No remaining worker may then keep an earlier file of a result. |

A history cannot show what workers learn, apart from the reuse of a mask.

## Sites

`python -m tests.faults.site_soak` runs six sites of two hosts, 4 ms apart, with groups of 12, T = 2, S = 3, and three coordinators with etcd. Each round kills, pauses, wipes, isolates, partitions or
slows one site, or signals its engines, and meanwhile kills or pauses another host or its engines. In 15% of the rounds that is a whole second site. Patches lower the sizes from which
engines and speculation apply, and log each attempt's kind. Everything ran on four cores, mostly beside other checks.

| Seed | Code | Groups | Jobs | Faults | Downloads | Batches with leader masks | Speculative batches | k-means++, warm starts | Jobs with outcomes | Violations |
|--:|---|--:|--:|--:|--:|--:|--:|--:|--:|--:|
| 3 | 8e3d7fb5 | 1 | 1 | 4 | 24 | 12 | 0 | 1, 0 | | 0 |
| 1001 | 045ca874 | 1 | 4 | 22 | 259 | 32 | 0 | 1, 2 | | 0 |
| 2002 | d0d5ccdb | 1 | 5 | 22 | 319 | 23 | 5 | 1, 2 | | 0 |
| 3003 | 622a992f | 1 | 5 | 24 | 410 | 28 | 5 | 1, 2 | 4 | 0 |
| 4004 | c0e721ce | 2 | 4 | 14 | 249 | 40 | 0 | 1, 2 | 4 | 0 |

Every assignment, validation and preparation ran in an engine. The job with a cutoff of seed 4004 adopted no speculative batch, so none was checked with two groups.
Of 78 rates, 77 were inside their 95% intervals.

The adapted earlier checker ran for 508 s on d0d5ccdb, with 9 workers, a spare, engines and per-feature bounds, and with outages, replacements, and rollbacks and restores of etcd.
Its 6 jobs had 146 downloads and 4 batches with leader masks. It reported two rules, both wrongly. A job that had failed at its cutoff ran after `job cancel` and `job seal --without`,
which is documented. The patches' imports made each engine print a warning that is not JSON.
A second run on 498993f6, with 7 workers and without etcd or outages, had 8 jobs, 122 downloads and 4 batches with leader masks, and reported only that warning.

## Reconfigurations

`python -m tests.faults.reconfiguration_soak` changes a local cluster after each night, between 4 and 12 workers, one and two groups, T and S of 1 and 2, and with and without surplus answers.
One member is down, paused, wiped or later rolled back. The command is killed one to three times, sometimes with another target, and each time the coordinators, all processes or the store
may be lost, or an earlier snapshot restored. The clients read throughout, and keep the files of configuration 0.

| Seed | Code | Changes | Lost stores, restores | Downloads | Violations |
|--:|---|--:|--:|--:|--:|
| 1 | d0d5ccdb | 4 | 1, 3 | 544 | 0 |
| 2 | 96c1c15e or later, with outcomes | 8 | 3, 7 | 786 | 0 |
| 33 | 0451dabe, with `--workers 8 --engines`, two coordinators, and 18 changes of the spares during jobs | 11 | 4, 6 | 1,219 | 0 |

Seed 33 first stopped at its sixth change, with a bug. A worker that was restored from a copy before its retirement exited at its start, as it should, and `cluster up` reported
that as a failed start. It no longer does: `test_worker_that_learns_of_its_retirement_at_its_start_does_not_fail_the_start` failed before. The first two seeds had one coordinator and no changes during jobs.

The first version killed the command after a random time. On busy cores it had often not started, so the kill now follows a random line of its output.

By hand, from the documents: a cancelled job kept its 19 iterations and refused a retry, `participate` with the earlier files waited across a change, and a replaced worker was retired.
Flags of 2, 0.5, -1, 1e-9 and null were refused with their position, and changed flags under the same name were refused.

With bundles on loopback addresses, an operator above T and the retirement of the SQLite host were refused before any bundle was written. A dead host was replaced, and later added again over its old bundle.
A member was reinstalled from its first bundle, and the only coordinator moved while the bank had the files of configuration 0. The result stayed identical.
A new spare of an operator whose replaced worker had retired was refused as a replacement in that group.

## Not checked

- Reconfigurations with etcd or `--no-keys`, and with bundles under random faults.
- Engines and speculation at their real thresholds, and any group of more than 12.
- Times. Once, a preparation of masks advanced little for 38 s after a short outage of two sites. That was not investigated.
