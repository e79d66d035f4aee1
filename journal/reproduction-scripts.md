# The original reproduction scripts on release 0.4.0

A model-run review that wrote none of the fixes ran all 117 cases and their 117 controls on 15cbc14. About 15 ran at once, mostly on 8 to 10 of the
machine's 32 cores, at load averages of 100 to 570. Every script belongs to a section. The table counts first runs of the unchanged scripts.

| Section | Scripts and variants | Passed cases | Passed controls |
|---|--:|--:|--:|
| 1. Lost data | 38 | 34 | 35 |
| 2. Wrong answers | 22 | 22 | 22 |
| 3. Leaks and revocation | 10 | 9 | 10 |
| 4. Hangs and crashes | 25 | 20 | 20 |
| 5. A holder loses its night | 22 | 22 | 22 |
| All | 117 | 107 | 109 |

| Script | Case | Control | Reason | Further runs |
|---|---|---|---|---|
| `privacy/repeated_row_released_as_center` | Bug | Pass | It is [given up](bugs/repeated-row-released-as-center.md). | None |
| `exactness/seeding_frame_limit` | Bug | Bug | The job succeeded, but the script's own k-means++ has no perturbation. | Its copy passes both. |
| `exactness/seeding_pack_memory` | Set-up failed | Set-up failed | The control: the same. The case exceeded its 300 s on overloaded cores. | Its copy passes both on 2 cores. |
| `durability/returned_disk_ignored` | Set-up failed | Set-up failed | The job no longer fails with 3 of 6 shares. | Its copy passes both. |
| `known/complete_upload_expires` | Set-up failed | Set-up failed | A seal without a quorum is no longer confirmed. | Its copy passes both. |
| `durability/cancelled_result_never_repaired` | Set-up failed | Pass | None of 116 cancellations omitted a batch, which was the bug's first step. | Its copy passes both. |
| `liveness/validation_never_repaired_large_upload` | Pass | Bug | It allows 70 s for the first segment. In a traced run, the workers got 0.26 cores, computed steadily and needed about 105 s. | That run, with a limit of 600 s, and an unchanged one pass. |
| `durability/obsolete_totals_fill_disks` | Set-up failed | Set-up failed | With under 0.5 cores, the job committed only 3 to 5 of 7 iterations in its 500 s. No disk was full. | The control failed again like that. With 1 core, both pass unchanged. |
| `limits/job_history_saturates_coordinator` | Set-up failed | Pass | With about 1 core, its first job committed 10 of 20 iterations in its 600 s. | Passes unchanged with 3 cores. |
| `operations/coordinators_preempt_reconciliation` | Set-up failed | Set-up failed | [An upload timed out.](#leads) | With an upload timeout of 600 s, the case passes: 6 s for 1 and for 5 coordinators. **The control has no verdict.** |
| `limits/large_seal_closes_worker_links` | Set-up failed | Set-up failed | The same | Stopped for lack of time after 1,933 of 7,000 uploads. **Neither has a verdict.** |

`limits/job_record_limit_ends_coordinator` passed only after 3,118 s, for which the runner's timeout of 2,400 s was suspended.

Running so many at once was a mistake. The kernel divided the CPU among process sessions, and `cluster up --detach` starts one per process.
A script that starts its processes itself therefore got only one share for its whole cluster.

Later fixes are not covered by the table. On 8a2b1d4, all cases of sections 1, 2 and 5 passed, with the adapted copies. `coordinators_preempt_reconciliation` passed unchanged, in 1,126 s.
A second run of it and its control shared four cores, and exceeded a timeout of 1,200 s.
On the earlier 198affe, 109 cases passed at their first run, `large_seal_closes_worker_links` passed in 1,235 s, and no control ran.

## On 96aa9c3

On 96aa9c3, 114 of the 117 cases passed, with the adapted copies. They ran beside the 300-worker job. No control was repeated on that commit.

| Script | Result |
|---|---|
| `privacy/repeated_row_released_as_center` | Bug, as above |
| `exactness/seeding_pack_memory`, `durability/obsolete_totals_fill_disks` | Their set-ups timed out on shared cores. Both then passed on 3 cores. |
| `operations/coordinators_preempt_reconciliation` | Stopped once to free its cores, and then passed unchanged. Its control passed on eec82ce. |
| `limits/large_seal_closes_worker_links` | **Stopped without a verdict**, for lack of CPU time. The case and its control passed unchanged on eec82ce. |
| `limits/job_record_limit_ends_coordinator` | **Stopped without a verdict** too. It last passed on 15cbc14. |

An independently written checker found no violation in 9 histories on that commit, with 40,673 requests, 267 faults and 3,336 results.
All 8 real upgrades from the three earlier releases passed.

The two stopped cases passed on the later 0225f37. Neither the whole set nor the 300-worker job was repeated after 96aa9c3.

## Leads

- In four runs with 48 concurrent uploads and a coordinator that lacked CPU, [an upload got no answer for 60 s](bugs/upload-starves-after-conflicts.md).
- `job_history_saturates_coordinator` counted 5 lease expiries while the restarted workers' 180 and 365 nights were recovered, and its control none.
  Its verdict ignores them. They were not investigated.

## Adapted copies

The reviewing model wrote them again from their descriptions, because the first ones were lost. A second model read their differences, and found that no verdict changes.
That review did not include the longer upload timeout above.

| Script | Change of the set-up | On 94723cb |
|---|---|---|
| `returned_disk_ignored` | Removes 4 volumes instead of 3. | Bug |
| `complete_upload_expires` | Accepts an unknown outcome of the seal, and then requires a closed job whose upload is still validating. | Bug |
| `cancelled_result_never_repaired` | Pauses the workers when labels appear, and resumes them and cancels after independent delays of up to 10 ms. Without an omitted batch in 240 s and 150 cancellations, it takes one whose labels are stored but not committed. | Bug, at cancellation 26 |
| `seeding_frame_limit`, `seeding_pack_memory` | The expected centers come from a new implementation of seeding version 2. | Not run: it has version 1 |

On 15cbc14, 25 of the third copy's 246 cancellations came between the result and the commit. None omitted a batch.
An earlier copy timed the cancellation from the preceding update. It passed on 94723cb too, and was discarded.

## The seeding from its document

Two models each implemented it from `docs/protocol.md` without reading the source, and compared it with the product's reference as a black box.
The second also had the scripts' implementation of version 1. The document sufficed. The first found five ambiguous points, which were reworded.

| Implementation | Comparison | Commit | Differences |
|---|---|---|--:|
| First | 400 random jobs, each with k-means++ and two warm starts | 198affe | 0 |
| First | 400 chains of 4 jobs through the `reference` command, 633 of them with a new holder | After the change to large clusters | 0 |
| First | 300 such chains | With the final condition `V count < 2 A` | 0 |
| Second | 30 chains of 4 jobs, each job's `C_0` included | 15cbc14 | 1 |
| Second | Those and 120 more | dfd57b6 | 0 |
| Second | 40 chains with heavy tails and a dominant holder: 92 shrunk seed points and 86 large clusters | dfd57b6 | 0 |

The difference was a bug of `reference`, which took more than 128 equally long uploads in the order of its arguments. A cluster with 129 such uploads
agreed with the document, and with `reference` for sorted paths but not for reversed ones. On dfd57b6, both orders agree with the cluster.

## Before release 0.5.0

Sections 1 and 2 ran once on a965063, which has the export manifests, the audit copies, the replacement fence and the new recovery, at load averages of 100 to 250.
None showed its bug. Of the unchanged scripts, 35 of 38 and 21 of 22 passed. No control ran, and 1244745 was not run again.

| Script | Unchanged | Adapted copy |
|---|---|---|
| `returned_disk_ignored`, `complete_upload_expires` | The set-up failed, as on 0.4.0. | Passes, with the changes under [Adapted copies](#adapted-copies). The second checks that the upload is validating once the workers have returned. |
| `cancelled_result_never_repaired` | The same: none of 262 cancellations omitted a batch. | Passes. After 240 s it takes any cancellation whose labels are stored but not committed. It pauses no worker. |
| `null_partition_is_dropped` | The set-up failed, because `participate` now needs a record count. | Passes with `--record-count`. |
| `spark_quoted_null_drops_rows` | Passes for the wrong reason: the missing count gives status 2. | Passes. It also reads the file without a count, since a count turns dropped rows into a refusal. |

A second model reviewed the last two copies. The first three were written again from their descriptions, and were not run on 94723cb.
A third model read the differences of all copies. They keep their verdicts. The third copy's fallback does not meet the trigger, so its pass shows little more than
402 cancellations without an omitted batch. `test_no_result_is_recorded_after_a_cancellation` forces that race.

On a817ce2, 53 of the 60 passed, with those five copies, and none showed its bug. Seven got no verdict. Six were stopped after 200 to 660 s on oversubscribed cores:
`coordinators_preempt_reconciliation`, `concurrent_downloads_mix_files`, both variants of `old_etcd_member_returns`, and the second ones of `confirmed_changes_vanish` and
`replacement_destroys_data`. `cancelled_result_never_repaired` did not run.

Those seven passed on 39d6231f or its successor, so none is worse than on 1244745, which was not run again. They ran two or three at a time on four cores, beside other checks, and no control ran.
The six unchanged scripts took 100 to 262 s, and `coordinators_preempt_reconciliation` 1,237 s: its recovery took 5 s with one coordinator and 6 s with five.
`cancelled_result_never_repaired` ran as the adapted copy that pauses the workers, written again from the table above. None of its 216 cancellations omitted a batch.
