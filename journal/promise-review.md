# Promises and fault tests, compared with the previous release

[Release 0.5.0](#tests-that-changed-for-release-050) is in the last section. The others compare 0.4.0 with 0.3.0.

A model-run review found five promises worded more weakly than at 94723cb. A second one compared them, by reading c3c2588, with the fixes that were required.

| Promise | Difference | Verdict |
|---|---|---|
| R27: a warm start copies all centers | The copy is unchanged, but a withheld center is perturbed after the seal. | Required: no starting center may determine a row. `test_labels_under_a_withheld_center_of_a_warm_start` recovers one without the perturbation. |
| R30: all but four empty centers are kept | Withheld centers keep their indexes, but move. | Required for the same reason. **Not shown to be required:** a new holder flags, and so perturbs, even the centers that the source released. That is unchanged. It needs a second flag for each center, in the reference too. |
| F18: when shares are deleted | A pass's sums, counts and partial results are deleted after its update. The text now names masks. | Required: obsolete totals filled the disks. 0.3.0 also deleted masks, and said so elsewhere. |
| C15, C16: status 3 for a closed job without these rows | A failed job gives status 1. | Required: [status 3 kept holders out of the replacement job](bugs.md), and C18 already promised status 1 for a failed job. |

## Five points on which the documents of 0.3.0 disagreed

A keyword search of the documents found no contradiction. Only the last point was also compared with the code.

- A complete upload is kept while its shares may exist. A lost one is refused after 10 minutes.
- Groups without surplus answers compute everything twice. Repairs of an earlier release's shares are a known issue.
- With S > T the memory budget is tested, but a resumed worker's backlog reserves nothing.
- Row shares are deleted on success, withdrawal, deletion or retention.
- The window starts at the seal.

## Fault tests

| Test | Finding | Change |
|---|---|---|
| Clocks that are ahead | The skew began with the first attempt, after the seal. It could pass only the retention period, so 60 s and a day missed the planted bug. Four seeds never reached an attempt. | Those skews now begin at the creation, and detect it. The four seeds get a later cutoff for the late skew, and every run asserts the injection. |
| Sweep without surplus answers | It had no faulty dealer. | It runs with and without one. Without the checks, both jobs accept the inconsistent rows. |
| Thresholds on centers | Its one hit is not pure chance. The seed row is among 168 rows of another cluster, whose exact mean yields it, and does not without that row. | The bound is 0 in the other 11 combinations of data set and iteration. |
| Paused SQLite writer | It had no time bound. | The blocked call and the takeover each get 2 s, with a busy timeout of 1.1 s. Production's is 10 s. |

## Fault tests that changed after c3c2588

A third model-run review checked these, with each bug planted in the source. It also covers the four changes above.

| Test | Planted bug, and the result | Verdict |
|---|---|---|
| Clocks that are ahead | Trust in the local clock fails all 10 seeds. The upper bound in place of the lower passes them, and fails `tests/scheduling/test_clock.py`. | Stricter. The split keeps the cross-check's seeds and message. |
| Sweep without surplus answers | Without the checks, both variants fail. Without only the check of inputs, neither does. | Stricter |
| Paused SQLite writer | No fence, or a doubled busy timeout, fails both cases. | Stricter. In 40 runs at a load average of 200, the two steps took at most 1.14 s and 0.14 s of their 2 s. A saturated disk was not tried. |
| Thresholds on centers | None: the new bound implies the old one. | Stricter |
| S failed links | Without the fix it fails at 8 s. With it, it fails at 1.9 s and passes at 2.2 s. | The old 0.3 s was wrong, because the arbiter waits 2 s. But 8 s was too loose. It now has 2.3 s, and checks the result. |
| Loose sums at one position | None was needed: the old input was no longer refused. | **Weaker, and it hid a regression.** Of 120 uploads with a subtotal inside every part, b6fc472 refused 1 instead of all. The reader was fixed, and the old assertion is back. |
| Further answers | Without that check, 13 of the original's 40 injections give a wrong result, and none with it. | As strict as at 94723cb again, see below. |
| Advice of `replace-worker` | The original bug passed all three cases. | **It was vacuous,** because its faults never reached the check that gave the advice. That bug now fails three of four cases, and the fourth follows the advice to a finished job. |
| Replacement of a stopped worker | One required share fewer fails it. | As strict. It stops 4 workers, because 3 shares now suffice. |
| Token election with a crashing proposer | Proposals without sequence numbers fail all three cases. | As strict. `==` became `>=`, because the last member may now win too. |
| Early acknowledgement | The test plants its own. | Removing the guard of encoding ids is right. But the test had two races, see below. |

By reading only: the fence after a stall, the narrowed expected failure for old snapshots, the audits of the reseeding and the alerts' fixture are as strict.

### Further answers

Earlier attempts found no stage `release` in an update without its second computation. The harness had ended the attempt after 0.3 s without a message, even without an error.
The test now uses the coordinator's 8 s, and requires a complete run. It disables the three later checks that would detect the same errors, in both halves:
the second computation, the check of stripes, and the awaited surplus answer.

### Early acknowledgement

- The scenario restarts its workers after 6 s without an acknowledgement. The planted one took 2.7 to 7 s, and longer on saturated cores, so the test failed under load.
  Only the planted run now waits up to 60 s. The scenario itself is unchanged.
- In one run, the holders uploaded the lost rows again before the seal, and the checker named no loss. A status that asks for that is now a violation, in every scenario.

[reproduction-scripts.md](reproduction-scripts.md) has the adapted scripts.

## Reviews of the last changes

Each was checked by a model that had not written it.

| Test | Verdict |
|---|---|
| The planted acknowledgement's wait of 60 s, and the checker's rule on concealed losses | The wait applies only to runs with a planted bug, and ends with that bug's effect. The checker is stricter. By reading. |
| `tests/starts/test_memory.py` | It requires a refusal where the expected failure required a fit, and uses the product's predictor. It detects a check without `PerturbTask` or `ReseedTask`, but not one without `SeedTask` or `OrderTask`. |
| The expected failure of `fit-centers` | As strict. Its earlier data passes now, and became a test. |
| `send_creation` in the test of concurrent creations | As strict, but it rarely meets the race: without the transaction's conditions it failed 0 of 5 runs. The test of interleavings fails 6 of 6. |
| The timeouts of the token election | As strict. Three mutations fail them. |
| The narrowed expected failure for old snapshots | As strict. Its earlier scenario is a passing test. |
| Three recovery tests whose set-up now writes the epoch's fences, and two that disable a second defence | Every mutation that restores one of their bugs fails them. |
| Advice of `replace-worker` during an outage of the store, with a store timeout of 1 s instead of 10 s | The test was wrong: the client's timeout is 10 s too, so it required a message that no client could get. The reviewing model added a test with 0.1, 1 and 10 s. |
| The expected failures of `fit-centers` and of a section's medians that became tests | As strict. The originals pass unchanged. |
| The test of a former spare without its volume, which now disables the wait for absent spares | It still fails without its fix. |
| The planted acknowledgement, which now also disables the check of a receipt's copies | As strict. That check had prevented the planted bug, so the test failed. By reading. |
| Another column name in the test of a user's own label table | Weaker: it lost one case, which is back. |

## Every modified fault test, from 94723cb to eec82ce

A model that had written none of the code read each file's whole difference. Verdicts are by reading, unless a row names a run. Each run was made once.

| File in `tests/` | Change to existing tests | Verdict |
|---|---|---|
| `balance/support.py` | A parameter whose default gives the old workload | As strict |
| `balance/test_progress.py` | None | Stricter |
| `balance/test_simulated.py` | None; 5a01f44 only adds a test | Stricter |
| `corruption/attempts.py` | A repair names its senders, which are all running workers but the target | As strict |
| `corruption/test_campaign.py` | No role may have a wrong factor any more | Stricter |
| `corruption/test_planted_bugs.py` | The check of stripes is off, also in each control. "Further answers" has [its own file](#further-answers). | As strict |
| `corruption/test_slice_checks.py` | The same, and a renamed function in three planted bugs | As strict |
| `corruption/test_small_groups.py` | Four cases instead of two, and no exemption for E = 0 | Stricter |
| `corruption/test_stored_inputs.py` | Another text removes the same call | As strict |
| `faults/harness.py` | New faults; the default is still one spare | As strict |
| `faults/patches.py` | New faults. Two planted bugs also disable later defences. | As strict |
| `faults/scenarios.py` | None | Stricter |
| `faults/test_planted_bugs.py` | [A wait of 60 s](#early-acknowledgement) instead of 6 s, only with a planted bug | As strict: the same violations are required |
| `masks/test_privacy.py` | The colluder also leads the second computation | As strict |
| `masks/test_simulation.py` | Seed 13, which had failed, is added | Stricter |
| `masks/test_slicing.py` | Twice the slices with E = 0, under the same bounds | As strict |
| `privacy/test_assignment.py` | The colluder also leads the second computation | As strict |
| `privacy/test_degree_check.py` | The negative control follows the new check | As strict |
| `privacy/test_packed_update.py` | The colluder leads both computations, and is preferred as an owner | As strict |
| `privacy/test_rank.py` | The colluder also leads the second computation | As strict |
| `privacy/test_reseeding.py` | It ends before the perturbation, which has its own audit | As strict; no distribution test spans both steps |
| `privacy/test_seeding.py` | The same, and 24 instead of 6 bits in the sort. A group with E = 0 is added. | As strict |
| `simulation/corruption.py` | An outage no longer ends when a repair has too few copies | Stricter |
| `simulation/disk.py` | New disk states, inactive by default; 0edc51a only adds `is_missing` | As strict |
| `simulation/invariants.py` | An uncommitted result may be deleted if it has lost its quorum and cannot be repaired | **Looser, as the [recomputation](bugs/commit-without-quorum.md) requires**, see below |
| `simulation/test_corruption.py` | The healthy suspect's faults are ordered by events | **It no longer detects its bug**, see below |
| `simulation/test_stragglers.py` | Blocked batches are bounded at every admission | As strict. The old test passes too, and `BLOCKED_SECONDS = 0.01` fails all three cases. |
| `simulation/runner.py` | A timeout may be logged by a worker whose disk has hung | As strict: no old schedule hangs a disk |
| `simulation/test_slow_disks.py` | The same delays, in every executor | As strict |
| `mpc/test_arbiter.py` | Dealers that lack each other's deals are chosen after 1 s, not at once | As strict; that second is the cost of a fix |
| `mpc/test_reshare.py` | The repair uses the minimum of senders | As strict |
| `lloyd/test_validation.py` | The negative control follows the new check | As strict |
| `scheduling/test_retry_policy.py` | The test of the removed `can_sweep` is deleted | Replaced by the [sweep without surplus answers](#fault-tests) |
| `scheduling/test_faulty_processes.py` | It waits until a patched process listens | As strict |
| `scheduling/test_paused_jobs.py`, `coordinator/test_losses.py`, `coordinator/test_validation.py`, `cli/test_operations.py` | A change with more than S workers down is now unconfirmed. So they exclude the workers, change the job before the fault, or expect that error. | As strict for the new rule |
| `coordinator/test_lifecycle.py`, `coordinator/test_recovery.py` | A download from D + 1 shares must now fail. One from D + 2 still needs the repaired or returned workers. | As strict for the new rule |
| `slices/history.py`, `slices/history_checker.py`, `support/audit.py` | They verify the new checksums, and then remove them | As strict |
| `cli/test_plan.py`, no fault test | A predicted reseeding may take 1/5 of a seeding instead of 1/8 | Looser: the cost of the perturbation |

The other modified files of `faults/`, `simulation/`, `scheduling/`, `privacy/`, `coordinator/`, `cluster/`, `metadata/`, `worker/` and `upgrade/`, and `starts/test_corruption.py`,
only add tests, faults or checks, or follow a changed interface or format.

Two later changes are as strict, by reading: the expected failure with an empty spare became a test with two cases in `simulation/test_absent_workers.py`,
and `simulation/test_replacements.py` lets its full spare report free space, so that it is still chosen.

### The looser invariant

With the old rule restored, all 209 seeds of `test_schedule_keeps_promises` pass, so the exemption hides no failure there. The directed test of the
recomputation fails without it. A planted deletion of an intact result fails each of the seeds 10 to 15.

### The healthy suspect

The planted bug makes `_check_other_copies` accept everything. These are the failures among the test's three seeds:

| Source | Without the bug | With it |
|---|--:|--:|
| 94723cb | Not run | 3 |
| eec82ce | 0 | **0** |
| eec82ce, with repairs that need `decoding_count` senders | 0 | 3 |

So the cause is not the test's change: a repair from D + 2 shares now succeeds without the suspect's copy. The test now also has a case with the last row's setting.

## Every promise, at eec82ce

The same model compared each promise of 94723cb with the documents. Those not listed are as strong.

| Promises | Narrower in | Status |
|---|---|---|
| I19, C6, C14 | Totals, a job's date, a late upload under a new name | Required changes |
| U4, O6, O7, P26, F22 | Confirmations need Q workers, and reads a majority of etcd | Required cost in availability |
| R12, R13, O17, F17 | D + 2 shares per download; refused replacements; a volume must be mounted | Required cost in availability |
| U7, U20, F18 | A complete upload no longer expires, but `job seal --without` and `holder remove` can discard it. Obsolete sums and abandoned outputs are deleted. | Follows from required fixes; nothing acknowledged or committed is affected |
| I3, I21, F25, C1, C15, C16 | More refusals of damaged inputs and of jobs that do not fit; status 1 for a deleted or failed job | Follows from required fixes |
| R27, R30 | Withheld centers move, and can exchange indexes | Known issue, with an expected failure |
| O4 | A restore waits for absent spares | Known issue, with an expected failure |
| O4, F15 | The operator must act on unreadable records, or on a worker that alone knows a job | No bug: each needs more than S faulty disks |
| O28, F22 | A divergent etcd leader can stop the store and lose audit entries | [Partly fixed](bugs/rolled-back-etcd-member-splits-store.md) later; the remainder has expected failures |

Each of the 41 known issues had an expected failure, except the timeout of fault tests on an overloaded machine.
No test opened an archive of 0.3.0 (O22). `tests/upgrade` now has one.

The five points above agree with the code's timeouts and conditions, by reading. Three documents said that only noise prevents the leak between two jobs,
although a holder's `minimum_release_size` does too. The rule on deletions omitted abandoned outputs, and four sets of figures named no commit. These were corrected.
Only the first two prediction tables of the cost page were computed again, and they are unchanged.

## Tests that changed after eec82ce

Models that had not written these changes read them.

| Test | Verdict |
|---|---|
| `assert_former_members_form_no_quorum` | Stricter: its expected failure became a test, also for an emptied member. |
| `test_spare_with_a_full_disk_blocks_no_replacement_of_a_full_worker` | As strict. Its spare now reports free space, so that it is still chosen. |
| `test_healthy_suspect_keeps_a_copy_...` | It keeps its three cases, and has three more. |
| The upgrade tests, with an archive of 0.3.0 | As strict for the earlier archives |
| `test_leader_of_a_lost_history_is_deposed_and_repaired` | One commit wrote the same key twice, which was weaker. It has two keys again. |
| The expected failures for CSV sections, `fit-centers`, a failed job's disk and an expired worker | They became tests. The last one now tests the coordinator instead of the client. |
| The removal of an earlier label table | The same assertion. Its first download now writes that table. |
| The coordinators' certificates in a holder's status, which is no fault test | Slightly weaker: it accepts both coordinators. It had failed once under load, probably after a failover. |
| `test_seal_after_the_cutoff_succeeds_only_if_the_job_starts` | The test was wrong. It failed once in CI, and in 1 of 3 runs whose exclusions ended 0.6 s late: a refusal after a repetition is rightly an unknown outcome. The replacement is as strict, because it then requires the refusal of a second seal. |
| `test_damaged_report_is_neither_shown_nor_blocks_the_seal` | It required an unavailable status, although the coordinator now repairs the record. The replacement is stricter: it checks the repair, and then damages the record again. It fails without the checksum, and without the repair. |
| The expected failure for sparse CSV sections | Its case became a test. The expected failure now has a shorter section. |

## Tests that changed for release 0.5.0

A model that had written none of these changes compared them with 1244745. A verdict without a mutant or a run is from reading.

### The status of a closed job

`tests/simulation/workload.py` was loosened twice, after seeds 300005 and 18 had failed. **The checker was wrong.** The documents of 0.4.0 allow the earlier uploads in the status of a closed job, if too few workers hold the later ones.
A scripted history gives the same status in both releases, with stopped workers and with full disks. Their table spoke only of responsive workers, so its heading was imprecise for full disks.

The new checker admitted more than that, in two ways:

| Gap | Change |
|---|---|
| An upload that a holder had seen without its name could vanish from a later status. | The checker counts shown uploads by holder and row count. |
| It accepts earlier uploads with fewer than Q workers, and the documents only with fewer than 2 S + 1. | `test_closed_job_omits_an_upload_only_below_2_s_plus_1_intact_workers` tests that limit. With Q planted in place of 2 S + 1, it is the only failure in its file. |

### Other files

| File in `tests/` | Verdict |
|---|---|
| `simulation/invariants.py`, `test_worker_outages.py`, `test_deletions.py` | Stricter: fallback centers, and further cases |
| `simulation/test_validating_uploads.py` | As strict. The mock admits what the real reserve admits, which now includes the audit entry of a record. Shares are still refused. |
| `simulation/test_replacements.py` | As strict. The wait of 3 s precedes the fault, and keeps it unknown to the coordinator. The unchanged final placement proves that the full spare was chosen. The other changes follow from the fence of replacements. |
| `simulation/test_absent_workers.py` | The five tests of revoked spares tested a list that the fence has replaced. `test_placement_fences.py` needs no spare at all for a recovery, and the list of 0.4.0 keeps a test. |
| `simulation/test_absent_volumes.py`, `test_recovery.py`, `coordinator/test_replacement.py` | The same final assertions. Unfenced replacements are now written directly, and rebuilds first start empty workers. |
| `simulation/test_fences.py` | Required: an old snapshot's removal that the workers lack no longer applies. One that they hold got a test. |
| `simulation/test_linear_checksums.py` | Weaker, as required: a share without a checksum needs D + 2 senders, so in a group of 4 it no longer survives S lost disks. `test_unchecked_shares.py` asserts that loss and its report. |
| `simulation/test_regressions.py`, `masks/test_preemption.py` | Only a further argument of a heartbeat |
| `coordinator/test_release_guard.py` | Deleted with the guard. No fix required that. The upgrade stops all hosts, and the changelog states the change. |
| `cluster/test_etcd_comparison.py`, `test_etcd_term.py` | They tested access to etcd's files, which had to end. |
| `cluster/test_etcd_identity.py`, `test_etcd_members.py` | Their faults are in `test_etcd_recovery.py`, and the tests of the election moved unchanged. Weaker for the store, as required: a restarted member need not keep its id, and a store with mixed histories need not keep its keys. `test_nothing_confirmed_is_lost_with_the_store` asserts uploads, cancellations and audit entries instead, in two such histories. |
| `privacy/test_offset_key.py`, `test_perturbation.py`, `test_reseeding.py`, `test_seed_leaks.py` | As strict. They run version 3, with a source of version 2 where they need a withheld value. |
| `starts/test_warm_start.py` | **Weaker without need.** No test ran the coordinator's projection or small offset any more, which the first warm start after an upgrade uses. `test_sources_without_fallback.py` now does, and fails with either one removed. |
| `starts/test_reseeding.py` | The bound on hops was 5% higher for both sizes, and measured a task without fallback centers. It now measures the real task: the earlier bound for 64 clusters (962 of 1,114 hops), and 2% more for 1,024 (1,130). The test of a dominant holder's indexes holds only for sources of version 2, as its name now says. |
| `starts/support.py`, `test_corruption.py`, `test_processes.py`, `test_programs.py` | As strict, for version 3. The k-means++ of version 2 differs only by its sample. |
| `upgrade/` | Stricter: an archive of 0.4.0. Its generator bounds the status, and the test still requires the interrupted iteration. |

`simulation/test_moved_batches.py` is unchanged. Seed 2 seemed to have become slower, from 42 to 47 CPU seconds. Its history now has 20 attempts to copy a batch instead of 8, and 5% more function calls.
In a profile, the audit log's maintenance takes 1% of the time, and recovery 1.7% instead of 2.2%. One further run of the three seeds took 43, 43 and 47 s at 1244745, and 40, 43 and 40 s now. No waste was found.

### Seeding version 3

The review found that [empty centers converged on a withheld row](fallback-centers.md#empty-centers-converged-on-the-row), and fixed that. The fix has had no independent review.
Before it, two chains of eight warm starts ran on 12 worker processes, from a file and from k-means++. Each source was deleted after its copy. The chains lost the store
before a creation, in an open job, during the start and after a commit, lost disks, and changed their holders. Every download equaled the reference.

### The reviewing model's own edits

A further model read b856e19, f0155d4 and 6efc252, and [checked the fix](fallback-centers.md#an-independent-check).

| Change | Verdict |
|---|---|
| The checker counts shown uploads by holder and row count | Stricter, except that a withdrawn upload can stand in for another of the same holder and row count. The check of acknowledged names still covers that. |
| The tests of 2 S + 1 workers, of sources without fallback centers, and of the reseeding's rule | Only additions. Both tests of the rule have a negative control. |
| The hop bound | Stricter than the 5% that it replaced, and for the real task |
| The scenarios of a partitioned coordinator run under nine further schedules | Stricter. Their own seeds still run, and the planted bug must be found in those nine. |
