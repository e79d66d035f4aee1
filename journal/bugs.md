# Bugs and their states

Each file in `bugs/` has one bug's finder, symptom, cause, fix, cost and test. Model-run tests found them all.

## Lost data

| State | Bug |
|---|---|
| partly fixed | [One faulty worker could get a valid upload refused, also after the cutoff](bugs/faulty-worker-gets-upload-refused.md) |
| partly fixed | [An old etcd member joined a new store, and stopped or split it](bugs/old-etcd-member-returns.md) |
| fixed | [Seal, cancel and retry is refused if an upload was validating](bugs/cancel-after-seal-is-final.md) |
| fixed | [A result that was recorded just after a cancellation got no repair](bugs/cancelled-result-never-repaired.md) |
| fixed | [A job committed labels that too few workers held, and deleted its rows](bugs/commit-without-quorum.md) |
| fixed | [A complete upload is dropped after 10 minutes](bugs/complete-upload-expires.md) |
| fixed | [Uploads, withdrawals, seals, cancellations, deletions and commits were confirmed without a copy](bugs/confirmed-changes-vanish.md) |
| fixed | [One flipped bit in a job's end time deleted its results](bugs/damaged-end-time-deletes-results.md) |
| fixed | [In a group of 3, one damaged file lost its object](bugs/damaged-file-loses-group-without-surplus.md) |
| fixed | [A resumed coordinator executes an old `cancel` or `retry`](bugs/delayed-cancel-undoes-retry.md) |
| fixed | [A delayed withdrawal removes a later, acknowledged upload](bugs/delayed-withdrawal-removes-later-upload.md) |
| fixed | [A deleted SQLite file split two coordinators](bugs/deleted-sqlite-file-splits-cluster.md) |
| fixed | [One broken link between responsive workers blocked repairs](bugs/expired-worker-blocks-repair.md) |
| fixed | [With more than S full disks, a withdrawal freed no space](bugs/full-disks-block-withdrawal.md) |
| fixed | [The repetition of a lost upload got a receipt after the cutoff](bugs/lost-upload-reported-saved-at-cutoff.md) |
| fixed | [A loss of the metadata removed an upload that was complete before the seal](bugs/metadata-loss-refuses-complete-upload.md) |
| fixed | [A coordinator without the lease discards an upload](bugs/partitioned-coordinator-expires-upload.md) |
| fixed | [One read error deleted an intact share](bugs/read-error-deletes-share.md) |
| fixed | [A replaced worker completed the old placement's quorum, and a succeeded job was lost](bugs/replaced-worker-completes-quorum.md) |
| fixed | [`replace-worker` loses committed results and acknowledged uploads](bugs/replacement-destroys-data.md) |
| fixed | [A restore, or one flipped bit in the store, made all workers delete a committed iteration](bugs/restore-deletes-committed-iteration.md) |
| fixed | [A restore excluded a readmitted worker again](bugs/restore-undoes-readmission.md) |
| fixed | [A running worker ignored a volume that returned](bugs/returned-disk-ignored.md) |
| fixed | [A succeeded job was sealed again after a rollback, and every coordinator then crashed](bugs/rollback-reseals-succeeded-job.md) |
| fixed | [After a rollback across the cutoff, a job succeeded without acknowledged uploads](bugs/rollback-seals-without-uploads.md) |
| fixed | [A rolled-back store was trusted on one worker's report](bugs/rolled-back-store-drops-upload.md) |
| fixed | [After a second wipe of the store, a divergent worker's records were trusted](bugs/second-wipe-trusts-divergent-worker.md) |
| fixed | [A worker stored shares below the mount point of an absent volume](bugs/shares-below-mount-point.md) |
| fixed | [An old `BeginUpload` discards the corrected upload](bugs/stale-begin-discards-upload.md) |
| fixed | [A coordinator accepted the store of another cluster](bugs/store-of-another-cluster.md) |
| fixed | [An unreadable object counted as held](bugs/unreadable-object-never-repaired.md) |
| fixed | [A zero-filled range of a CSV file removed rows](bugs/zero-filled-block-drops-csv-rows.md) |

## Wrong answer

| State | Bug |
|---|---|
| open | [A summary line with few digits is read, and an address that reads as records is refused](bugs/csv-with-two-meanings.md) |
| open | [After a reconciliation, a flipped bit in a manifest hides an upload from the status](bugs/damaged-sequence-hides-upload.md) |
| open | [CSV summary lines that are no sums or means in most features are read](bugs/partial-summaries-are-read.md) |
| open | [A few dense rows among sparse ones make the perturbation lose small clusters](bugs/perturbation-loses-sparse-clusters.md) |
| open | [In a group of 3 S + 1 workers, a repair from the last D + 1 shares spreads a wrong one](bugs/repair-from-last-shares-spreads-wrong-share.md) |
| partly fixed | [Empty records or a footer after labelled centers added clusters](bugs/centers-footer-adds-clusters.md) |
| partly fixed | [A CSV record of only delimiters was skipped, so later labels shifted](bugs/record-of-delimiters-is-skipped.md) |
| fixed | [A cancelled verification went on and replaced a newer result](bugs/cancelled-verification-overwrites-result.md) |
| fixed | [A data frame of initial centers ignored `feature_names`](bugs/centers-frame-matched-by-position.md) |
| fixed | [A table of initial centers could have other columns than the uploads](bugs/centers-with-other-columns.md) |
| fixed | [Two downloads into one directory mixed their files](bugs/concurrent-downloads-mix-files.md) |
| fixed | [A damaged later bzip2 stream ends the file](bugs/damaged-bzip2-stream-drops-rows.md) |
| fixed | [One flipped bit in the store reordered a holder's labels](bugs/damaged-sequence-reorders-labels.md) |
| fixed | [Uncommitted Databricks files are read, and missing ones are not noticed](bugs/databricks-added-list-is-ignored.md) |
| fixed | [Decimal ids are rounded beside a part with floating-point ids](bugs/decimal-ids-are-rounded.md) |
| fixed | [Links that connect during a delay set the cluster's time back](bugs/delayed-first-heartbeat-moves-cutoff.md) |
| fixed | [A compressed part of 0 bytes counts as empty](bugs/empty-compressed-part-is-skipped.md) |
| fixed | [An extension past midnight gave a job the next night's date](bugs/extension-changes-dated-name.md) |
| fixed | [A full disk truncated `labels.npy` with status 0](bugs/full-disk-truncates-labels.md) |
| fixed | [A hidden file with a vector column is skipped](bugs/hidden-vector-file-is-skipped.md) |
| fixed | [Stray quotes dropped rows, thousands points were misread, and summary lines became records](bugs/known-csv-misreads.md) |
| fixed | [A holder's late second upload joined the next night's job](bugs/late-named-upload-joins-next-night.md) |
| fixed | [After a change of `compact_masks`, workers read stored masks in the wrong format](bugs/mask-setting-change-fails-checks.md) |
| fixed | [An upload reported that nothing was saved, and was then saved](bugs/nothing-was-saved-is-false.md) |
| fixed | [A partition directory whose name starts with `_` is skipped](bugs/null-partition-is-dropped.md) |
| fixed | [`Client` uploaded while `on_job` was still running](bugs/on-job-callback-does-not-block-upload.md) |
| fixed | [Outputs inside an input directory were uploaded as rows](bugs/output-inside-input-directory.md) |
| fixed | [`participate` counted a corrected export beside an unfinished one](bugs/participate-counts-export-twice.md) |
| fixed | [A short pause let a repair spread a wrong share that it had just detected](bugs/pause-spreads-detected-wrong-share.md) |
| fixed | [The third header line of a pandas pivot table became a record](bugs/pivot-header-becomes-a-record.md) |
| fixed | [A pivot table's last row of weighted means was read as a record](bugs/pivot-margin-is-read.md) |
| fixed | [Polars ids become memory addresses or crash, and an unused Int128 column is refused](bugs/polars-columns.md) |
| fixed | [A named index replaces a column that differs in case](bugs/range-index-replaces-column.md) |
| fixed | [A recovery reset a succeeded job's `ended_at`](bugs/recovery-resets-end-time.md) |
| fixed | [A restore undid the extension and the excused holders of a succeeded job](bugs/restore-reverts-extension.md) |
| fixed | [Storing a lost upload again changed the order of `labels.npy`](bugs/restored-upload-reorders-labels.md) |
| fixed | [A resumed `participate` counts the old export beside its correction](bugs/resumed-participate-counts-twice.md) |
| fixed | [`reference` left an earlier run's labels beside new centers](bugs/reused-directory-keeps-stale-labels.md) |
| fixed | [Masked values from a `RowSource` skip the bounds check and the scaling](bugs/row-source-ignores-masks.md) |
| fixed | [k-means++ depends on the holders' names if two sort keys collide](bugs/seeding-key-collision.md) |
| fixed | [A correctly escaped Spark file lost rows](bugs/spark-quoted-null-drops-rows.md) |
| fixed | [An upload that begins after the cutoff is acknowledged](bugs/stale-heartbeats-admit-late-upload.md) |
| fixed | [A trailer such as `T,2,5.0` became a record](bugs/trailer-becomes-a-record.md) |
| fixed | [A TSV file that was truncated inside a quoted field was read without quoting](bugs/truncated-tsv-is-read.md) |
| fixed | [A restart of `participate` uploaded withdrawn rows again](bugs/unit-restart-undoes-withdrawal.md) |
| fixed | [After an upgrade from 0.1.0, saved rows could be added again](bugs/upgrade-counts-rows-twice.md) |
| fixed | [Parts that are written between an upload's two passes are omitted](bugs/upload-misses-parts-written-meanwhile.md) |
| fixed | [`participate` uploads withdrawn rows under another name, in another order or to a replacement job](bugs/withdrawn-rows-return.md) |
| fixed | [A withheld center vanished from a CSV file of centers, and was refused in Parquet](bugs/withheld-center-in-a-table.md) |
| fixed | [Without surplus answers and with S workers down, one wrong bit gave a wrong result with the state `succeeded`](bugs/wrong-share-gives-wrong-result.md) |
| refuted | [`job cancel` leaves a job that failed at its cutoff sealable](bugs/cancel-leaves-failed-job-sealable.md) |
| refuted | [Corruption in the rotation code was suspected to escape the checks](bugs/rotation-code-untested-under-corruption.md) |

## Leak

| State | Bug |
|---|---|
| open | [A record that occurs 10 times is released as a center](bugs/repeated-row-released-as-center.md) |
| open | [Two jobs over nearly the same rows reveal the rows in which they differ](bugs/two-jobs-reveal-differing-rows.md) |
| partly fixed | [The centers of iteration 1 determine the rows that k-means++ chose](bugs/first-iteration-reveals-seed-rows.md) |
| partly fixed | [`fit-centers` writes a multiple of a record that occurs 4 times](bugs/fit-centers-reveals-repeated-row.md) |
| partly fixed | [With 0/1 features, thresholds on the centers yield the rows that k-means++ chose](bugs/rounded-centers-reveal-seed-rows.md) |
| fixed | [The administrator's client keeps using a coordinator that it has revoked](bugs/administrator-uses-revoked-coordinator.md) |
| fixed | [One memory error in a lockstep decoding could give T colluders a further share](bugs/decoded-share-becomes-wrong-factor.md) |
| fixed | [The administrator's first key cannot be revoked after its replacement](bugs/first-admin-key-not-revocable.md) |
| fixed | [`fit-centers` reveals outliers that come in pairs or small groups](bugs/fit-centers-reveals-outlier-pair.md) |
| fixed | [A killed download left a hidden file with ids](bugs/killed-download-leaves-ids.md) |
| fixed | [A holder's labels determine rows that `minimum_cluster_size` keeps as centers](bugs/minimum-cluster-size-reveals-seed-rows.md) |
| fixed | [A repeated `certificate request --new-key` reuses the pending key](bugs/new-key-reuses-pending-key.md) |
| fixed | [With a read-only key directory, a client forgot its revocations](bugs/read-only-key-directory-loses-revocations.md) |
| fixed | [A removed holder's upload is reported as refused, and then included](bugs/refused-upload-of-revoked-holder-is-included.md) |
| fixed | [After a restore, a coordinator accepted revoked keys until it had reconciled](bugs/restore-readmits-revoked-key.md) |
| fixed | [Revoking the coordinator's host confirms revocations that no worker stores](bugs/revocation-dropped-with-coordinator-key.md) |
| fixed | [A coordinator that starts without its store serves metrics to a revoked key](bugs/revoked-key-reads-metrics-after-restart.md) |
| fixed | [After an upgrade from 0.2.0, a replacement gives one operator T + 1 positions](bugs/upgrade-keeps-operator-spellings.md) |
| fixed | [A warm start reveals reseeded rows, and withheld centers of its source that are rows](bugs/warm-start-reveals-withheld-rows.md) |

## Hang or crash

| State | Bug |
|---|---|
| open | [Admission omits the memory of updates, transfers, repairs and backlogs](bugs/admission-omits-memory.md) |
| open | [A pause abandons a batch that omits a worker without masks](bugs/pause-abandons-batch-with-masks.md) |
| open | [A coordinator that is paused inside a SQLite write blocks the others](bugs/paused-sqlite-writer-blocks-cluster.md) |
| open | [Restarts in rotation stop a job for as long as they last](bugs/rolling-restarts-stop-job.md) |
| partly fixed | [S failed links stopped a job that would finish if S of their workers were dead](bugs/failed-links-defeat-agreement.md) |
| partly fixed | [Under rotating pauses, an inconsistent upload delays the seal of a small group](bugs/inconsistent-upload-delays-seal.md) |
| partly fixed | [A job stops while an overload keeps expiring the leases](bugs/overload-expires-leases.md) |
| partly fixed | [A round of k-means++, a reseeding or a sort can exceed a small memory budget](bugs/start-task-memory.md) |
| partly fixed | [Three unreliable fault tests might show bugs of the system](bugs/unreliable-fault-tests.md) |
| partly fixed | [Workers with heartbeats but no peers can stall a batch](bugs/worker-without-peers-stalls-batch.md) |
| partly fixed | [With S workers down, one wrong copy paused a small group](bugs/wrong-copy-pauses-small-group.md) |
| fixed | [The copy of a batch could exceed the frame limit and the memory of a batch](bugs/batch-copy-exceeds-limits.md) |
| fixed | [Under rotating pauses, a job reported `paused` while a repair waited](bugs/blocking-repair-reports-pause.md) |
| fixed | [Building the circuit for 1,000 clusters exceeds a small memory budget](bugs/circuit-build-memory.md) |
| fixed | [A closed standard stream aborted the client](bugs/closed-stdin-aborts-client.md) |
| fixed | [A suspect kept its wrong share of a committed object, so the job stayed paused](bugs/committed-wrong-share-is-kept.md) |
| fixed | [The coordinator built circuits on its event loop](bugs/coordinator-builds-circuits-on-loop.md) |
| fixed | [Coordinators kept aborting each other's reconciliation](bugs/coordinators-preempt-reconciliation.md) |
| fixed | [Occasional late heartbeats abandoned an advancing attempt](bugs/degraded-time-never-resets.md) |
| fixed | [An upgraded coordinator ended a coordinator of the earlier release](bugs/earlier-release-shares-store.md) |
| fixed | [A worker that could not connect to its group's coordinator got no repair](bugs/expired-coordinator-keeps-lease.md) |
| fixed | [`cluster up --restart` skips all later processes while one cannot start](bugs/failed-restart-blocks-others.md) |
| fixed | [One full disk caused endless repair traffic](bugs/full-disk-repair-loop.md) |
| fixed | [A partition between two groups was reported as a running job](bugs/group-partition-reports-running.md) |
| fixed | [With many holders, the pass before the final update exceeds the memory budget](bugs/holder-count-memory.md) |
| fixed | [The copy of a batch for its second computation could exceed the frame limit](bugs/holder-weights-exceed-frame-limit.md) |
| fixed | [One hung disk kept a stalled attempt from timing out](bugs/hung-disk-attempt-never-ends.md) |
| fixed | [One hung disk kept the memory of a finished mask preparation reserved](bugs/hung-disk-blocks-admission.md) |
| fixed | [One hung disk stopped all repairs of its group](bugs/hung-disk-blocks-repair.md) |
| fixed | [A coordinator without the metadata store deleted the masks of newer jobs](bugs/isolated-coordinator-deletes-masks.md) |
| fixed | [An isolated coordinator refuses a valid `job create`](bugs/isolated-coordinator-refuses-creation.md) |
| fixed | [Finished jobs saturated the coordinators](bugs/job-history-saturates-coordinator.md) |
| fixed | [A record above 1 MiB ended the coordinator at every start](bugs/job-record-limit-ends-coordinator.md) |
| fixed | [A seal above 8 MiB closed healthy workers' links](bugs/large-seal-closes-worker-links.md) |
| fixed | [Large validations were abandoned while they stored their outputs](bugs/large-validations-abandoned.md) |
| fixed | [After a loss of the metadata, the attempt of a paused coordinator blocked its group](bugs/lost-lease-blocks-group.md) |
| fixed | [The totals of earlier passes filled the disks of an admitted job](bugs/obsolete-totals-fill-disks.md) |
| fixed | [A worker exited at its open-file limit](bugs/open-file-limit-ends-worker.md) |
| fixed | [`participate` raised `KeyError` after a correction under another name](bugs/participate-key-error-after-correction.md) |
| fixed | [One paused worker blocked the reconciliation, and a hung disk delayed it by 5 s per record](bugs/paused-worker-blocks-reconciliation.md) |
| fixed | [A replaced SQLite file was corrupted by its predecessor's log](bugs/replaced-file-keeps-old-log.md) |
| fixed | [After a coordinator's restart, `replace-worker` demands the deletion of repairable jobs](bugs/restart-demands-deletion-for-replacement.md) |
| fixed | [A restarting coordinator took the lease back each time, and blocked uploads](bugs/restarting-coordinator-blocks-uploads.md) |
| fixed | [An `AsyncClient` timed out on a second event loop](bugs/reused-async-client-times-out.md) |
| fixed | [`cluster up` fails after a worker was revoked](bugs/revoked-worker-prevents-start.md) |
| fixed | [The packing of the k-means++ sample exceeds the frame limit, and its job pauses for ever](bugs/seeding-frame-limit.md) |
| fixed | [The packing of the k-means++ sample takes 6 to 7 times a worker's memory budget](bugs/seeding-pack-memory.md) |
| fixed | [One slow link delayed the repairs that tasks waited for](bugs/slow-link-blocks-repair.md) |
| fixed | [Slow, healthy links abandoned attempts](bugs/slow-links-abandon-attempts.md) |
| fixed | [A partition during a lockstep hop was reported without its links](bugs/stalled-hop-names-no-links.md) |
| fixed | [Stalled connections to workers were never replaced](bugs/stalled-worker-tunnels-never-replaced.md) |
| fixed | [The expiry of one coordinator's lease cancelled the other's attempts](bugs/standby-coordinator-pauses-stop-job.md) |
| fixed | [An unclosed `Client` sometimes aborted at exit](bugs/unclosed-client-aborts-at-exit.md) |
| fixed | [One undeletable file blocked the deletions after it](bugs/undeletable-file-blocks-deletions.md) |
| fixed | [One full or read-only disk stopped a validation](bugs/validation-never-repaired.md) |
| refuted | [Batches might not be copied from group 0, or when the pauses move](bugs/batches-not-copied-from-home-group.md) |
| refuted | [A conversion that runs out of pivot owners was suspected to stop its job](bugs/conversion-runs-out-of-pivot-owners.md) |

## False refusal

| State | Bug |
|---|---|
| open | [A feature with only values such as `1` and `1.085` is refused](bugs/exchange-rate-is-refused.md) |
| open | [A child that is forked after a `Client` has connected crashes at exit](bugs/forked-child-crashes-at-exit.md) |
| open | [A last CSV record with a word below numeric ids can be refused](bugs/last-word-id-is-refused.md) |
| partly fixed | [Repayments that equal the preceding purchases were refused as subtotals](bugs/card-repayment-is-refused.md) |
| partly fixed | [Memory grows with categorical ids](bugs/categorical-ids-grow-memory.md) |
| fixed | [A quoted field that ended in a backslash turned permitted nulls into errors](bugs/backslash-and-null-are-refused.md) |
| fixed | [After a restart, a job past its cutoff had no status while S + 1 workers were down](bugs/cutoff-hides-paused-status.md) |
| fixed | [After a restart, one group's outage blocked downloads from the other](bugs/decodable-result-unavailable.md) |
| fixed | [The default name of four Spark parts was too long](bugs/default-name-is-too-long.md) |
| fixed | [`fit-centers` refuses zero rows with a few rows near them](bugs/fit-centers-refuses-dormant-accounts.md) |
| fixed | [`fit-centers` refuses sparse 0/1 features](bugs/fit-centers-refuses-sparse-flags.md) |
| fixed | [Ids are checked only at the start of the first file](bugs/id-column-fails-after-the-job.md) |
| fixed | [Later requests of a command failed after 3 s](bugs/later-request-fails-after-3-seconds.md) |
| fixed | [An export with imputed means was refused as having totals](bugs/mean-imputation-is-refused.md) |
| fixed | [One merchant named `TOTAL` got an export refused](bugs/merchant-name-looks-like-totals.md) |
| fixed | [A job that failed at its cutoff ended `participate` with status 3](bugs/outage-across-cutoff-gives-status-3.md) |
| fixed | [The output directory's lock fails a writer of another user](bugs/output-lock-fails-other-user.md) |
| fixed | [Ordinary pandas frames are refused with misleading messages](bugs/pandas-frames-are-refused.md) |
| fixed | [A deleted job ended `participate` with status 2](bugs/participate-exits-2-after-job-deletion.md) |
| fixed | [One read error made `participate` skip the job that had its rows](bugs/participate-skips-job-after-read-error.md) |
| fixed | [A last record with an id and null markers was refused as a footer](bugs/pending-record-is-refused.md) |
| fixed | [An unrelated file makes an export look like a table](bugs/plain-directory-looks-like-a-table.md) |
| fixed | [`replace-worker` failed a running upload whose group had a quorum](bugs/replacement-fails-running-upload.md) |
| fixed | [A single-use stream fails after the job](bugs/single-use-stream-fails-after-the-job.md) |
| fixed | [A download timed out while bytes were arriving](bugs/slow-download-times-out.md) |
| fixed | [One proxy restart failed an upload over a slow link](bugs/slow-upload-fails-after-proxy-restart.md) |
| fixed | [Exports with many small parts were refused at random as having totals](bugs/small-parts-look-like-totals.md) |
| fixed | [During a loss of the store, an existing job was reported as unknown](bugs/store-loss-reports-unknown-job.md) |
| fixed | [Symbolic link cycles hang the client](bugs/symlink-cycles-hang.md) |
| fixed | [`synthetic verify` reports correct labels as different](bugs/synthetic-verify-misses-buffered-labels.md) |
| fixed | [One unconfirmed job made the list of all jobs unavailable](bugs/unconfirmed-change-blocks-job-list.md) |
| fixed | [Unquoted TSV was refused if a text started with a quote](bugs/unquoted-tsv-is-refused.md) |
| fixed | [`job wait NAME` ignored its timeout and did not poll through an outage](bugs/wait-by-name-ignores-timeout.md) |
| fixed | [One missing and one wrong staged share got a valid upload refused](bugs/wrong-staged-share-refuses-upload.md) |
