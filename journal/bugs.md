# Bugs and their states

Each file in `bugs/` has one bug's finder, symptom, cause, fix, cost and test. Model-run tests found them all.

## Lost data

| State | Bug |
|---|---|
| fixed | [A recovery counted a report and ignored its records](bugs/recovery-ignores-counted-report.md) |
| fixed | [A confirmed record was deleted before its successor had a copy](bugs/record-deleted-before-its-successor.md) |
| fixed | [Groups that had missed the end of a reconfiguration confirmed a deletion or a revocation](bugs/old-groups-confirm-removal.md) |
| fixed | [Workers that release 0.4.0 or earlier had replaced acknowledged uploads beside an earlier store](bugs/early-replacements-are-not-fenced.md) |
| partly fixed | [Audit entries without a record were listed or answered without their copies](bugs/audit-entry-without-copies.md) |
| open | [A snapshot of release 0.3.0 or earlier loses a withdrawal or a deletion that had no copy](bugs/early-snapshot-drops-removal.md) |
| fixed | [An old etcd member joined a new store, and stopped or split it](bugs/old-etcd-member-returns.md) |
| fixed | [Members with raised terms outvoted the etcd member that had every entry](bugs/raised-terms-outvote-intact-etcd-member.md) |
| fixed | [An etcd member with an earlier disk split the store](bugs/rolled-back-etcd-member-splits-store.md) |
| fixed | [A bind mount defeated the check of a data volume](bugs/bind-mount-defeats-volume-check.md) |
| fixed | [Seal, cancel and retry is refused if an upload was validating](bugs/cancel-after-seal-is-final.md) |
| fixed | [A result that was recorded just after a cancellation got no repair](bugs/cancelled-result-never-repaired.md) |
| fixed | [In a group of 3 S + 2, D + 1 right shares with checksums counted as lost](bugs/checksummed-shares-count-as-lost.md) |
| fixed | [A job committed labels that too few workers held, and deleted its rows](bugs/commit-without-quorum.md) |
| fixed | [A complete upload is dropped after 10 minutes](bugs/complete-upload-expires.md) |
| fixed | [Only the first of several concatenated Parquet files was uploaded](bugs/concatenated-parquet-loses-rows.md) |
| fixed | [Uploads, withdrawals, seals, cancellations, deletions and commits were confirmed without a copy](bugs/confirmed-changes-vanish.md) |
| fixed | [A correction that missed the seal discarded a complete upload](bugs/correction-discards-complete-upload.md) |
| fixed | [One flipped bit in a job's end time deleted its results](bugs/damaged-end-time-deletes-results.md) |
| fixed | [In a group of 3, one damaged file lost its object](bugs/damaged-file-loses-group-without-surplus.md) |
| fixed | [A resumed coordinator executes an old `cancel` or `retry`](bugs/delayed-cancel-undoes-retry.md) |
| fixed | [A delayed withdrawal removes a later, acknowledged upload](bugs/delayed-withdrawal-removes-later-upload.md) |
| fixed | [A deleted SQLite file split two coordinators](bugs/deleted-sqlite-file-splits-cluster.md) |
| fixed | [A download deleted files that no download had written](bugs/download-deletes-foreign-files.md) |
| fixed | [A download deleted the user's own `labels.parquet`](bugs/download-deletes-own-label-table.md) |
| fixed | [A download deletes an output of `score` that is named `labels.parquet`](bugs/download-deletes-scores.md) |
| fixed | [One broken link between responsive workers blocked repairs](bugs/expired-worker-blocks-repair.md) |
| fixed | [One faulty worker could get a valid upload refused, also after the cutoff](bugs/faulty-worker-gets-upload-refused.md) |
| fixed | [Replacing workers with full disks left an upload without spare copies](bugs/full-disks-are-replaced-before-repair.md) |
| fixed | [With more than S full disks, a withdrawal freed no space](bugs/full-disks-block-withdrawal.md) |
| fixed | [A hidden part with a temporary suffix was skipped](bugs/hidden-temporary-part-is-skipped.md) |
| fixed | [Repeating the interrupted upload of an Arrow stream saved a part of its rows](bugs/interrupted-stream-loses-rows.md) |
| fixed | [A loss of the store erased the audit log](bugs/lost-store-erases-audit-log.md) |
| fixed | [A volume that was mounted late hid audit entries](bugs/late-volume-loses-audit-entries.md) |
| fixed | [Later writes concealed a rollback from a running coordinator](bugs/later-writes-conceal-rollback.md) |
| fixed | [Reconciliations that reached no quorum undid a later receipt](bugs/lost-activations-outrank-confirmed-fence.md) |
| fixed | [A lost fence won against a confirmed one with the same number](bugs/lost-fence-ties-with-confirmed-fence.md) |
| fixed | [Repeating a lost upload returned its receipt while a worker that lacked it was down](bugs/lost-upload-gets-receipt.md) |
| fixed | [The repetition of a lost upload got a receipt after the cutoff](bugs/lost-upload-reported-saved-at-cutoff.md) |
| fixed | [A loss of the metadata removed an upload that was complete before the seal](bugs/metadata-loss-refuses-complete-upload.md) |
| fixed | [A damaged part with rows was omitted as empty](bugs/part-with-rows-counts-as-empty.md) |
| fixed | [A partition of an unfinished write was read unless its files were named `part-*`](bugs/partition-of-unfinished-write-is-read.md) |
| fixed | [A coordinator without the lease discards an upload](bugs/partitioned-coordinator-expires-upload.md) |
| fixed | [An unconfirmed record that waited in a hung disk undid a later receipt](bugs/pending-record-write-undoes-receipt.md) |
| fixed | [One read error deleted an intact share](bugs/read-error-deletes-share.md) |
| fixed | [Read errors and a replacement in another group discarded a complete upload](bugs/read-errors-discard-complete-upload.md) |
| fixed | [A receipt counted the shares of a silent worker](bugs/receipt-counts-silent-worker.md) |
| fixed | [An upload's first receipt could come while its shares survived no further loss](bugs/receipt-without-redundancy.md) |
| fixed | [A reconciliation discarded the complete upload of a group that had just disconnected](bugs/reconciliation-discards-disconnected-upload.md) |
| fixed | [A record that arrived between a worker's report and its fence undid a receipt](bugs/record-arrives-between-report-and-fence.md) |
| fixed | [A repeated `job delete latest` deleted a second job](bugs/repeated-deletion-reaches-second-job.md) |
| fixed | [A replaced worker completed the old placement's quorum, and a succeeded job was lost](bugs/replaced-worker-completes-quorum.md) |
| fixed | [Replaced workers recovered the store alone, and their new job was lost](bugs/replaced-workers-form-a-quorum.md) |
| fixed | [`replace-worker` loses committed results and acknowledged uploads](bugs/replacement-destroys-data.md) |
| fixed | [Replacements of healthy workers lost an upload that was being validated](bugs/replacement-during-validation.md) |
| fixed | [In a group of 3 S + 2, `replace-worker` took repairable objects for lost](bugs/replacement-ignores-linear-checksums.md) |
| fixed | [Replacements lost the complete upload of a cancelled job](bugs/replacement-loses-complete-upload.md) |
| fixed | [Replacements of full workers lost a complete upload](bugs/replacement-loses-upload-on-full-disks.md) |
| fixed | [Replacements lost committed results while volumes were unmounted](bugs/replacement-with-absent-volumes.md) |
| fixed | [With one worker down, replacing a healthy one lost a complete upload](bugs/replacement-with-one-worker-down.md) |
| fixed | [After S + 1 replacements, a lost store was never recovered](bugs/replacements-block-reconciliation.md) |
| fixed | [Replacements of healthy workers left a complete upload without spare copies](bugs/replacements-leave-complete-upload-without-spare-copies.md) |
| fixed | [Workers that lacked descriptors or memory reported without a record](bugs/resource-error-hides-record.md) |
| fixed | [A restore, or one flipped bit in the store, made all workers delete a committed iteration](bugs/restore-deletes-committed-iteration.md) |
| fixed | [A restore excluded a readmitted worker again](bugs/restore-undoes-readmission.md) |
| fixed | [`reference` and `simulate` overwrote the job's initial centers](bugs/result-overwrites-initial-centers.md) |
| fixed | [A running worker ignored a volume that returned](bugs/returned-disk-ignored.md) |
| fixed | [A returning disk undid a receipt while another worker was down](bugs/returned-disk-trusted-without-quorum.md) |
| fixed | [A change that was rolled back at once was confirmed](bugs/rollback-after-own-write.md) |
| fixed | [A succeeded job was sealed again after a rollback, and every coordinator then crashed](bugs/rollback-reseals-succeeded-job.md) |
| fixed | [A delayed cancellation overrode a later retry after a rollback of the store](bugs/rollback-revives-delayed-cancel.md) |
| fixed | [After a rollback across the cutoff, a job succeeded without acknowledged uploads](bugs/rollback-seals-without-uploads.md) |
| fixed | [A rolled-back store was trusted on one worker's report](bugs/rolled-back-store-drops-upload.md) |
| fixed | [After a second wipe of the store, a divergent worker's records were trusted](bugs/second-wipe-trusts-divergent-worker.md) |
| fixed | [A worker stored shares below the mount point of an absent volume](bugs/shares-below-mount-point.md) |
| fixed | [A snapshot's unconfirmed change undid changes that were confirmed after a recovery](bugs/snapshot-revives-unconfirmed-change.md) |
| fixed | [A complete upload was dropped if the store was lost before its manifest had a copy](bugs/staged-shares-deleted-before-manifest-copy.md) |
| fixed | [An old `BeginUpload` discards the corrected upload](bugs/stale-begin-discards-upload.md) |
| fixed | [An unconfirmed withdrawal on S workers undid a cutoff's seal and its commits](bugs/stale-minority-undoes-commits.md) |
| fixed | [A coordinator accepted the store of another cluster](bugs/store-of-another-cluster.md) |
| fixed | [An unconfirmed change returned from the network, a snapshot or a volume](bugs/unconfirmed-change-crosses-fence.md) |
| fixed | [An unconfirmed change on an absent worker undid later confirmed ones](bugs/unconfirmed-change-returns.md) |
| fixed | [Unconfirmed replacements of most members took effect after later receipts](bugs/unconfirmed-replacements-of-most-members-return.md) |
| fixed | [Two unconfirmed replacements undid a confirmed one](bugs/unconfirmed-replacements-outrank-confirmed.md) |
| fixed | [Spares got positions while a quorum still listed them as revoked](bugs/unconfirmed-return-of-spares.md) |
| fixed | [An unreadable directory was taken for a loss that permits replacements](bugs/unlistable-directory-permits-replacement.md) |
| fixed | [Former spares without their volumes lost a confirmed placement](bugs/unmounted-spare-loses-placement.md) |
| fixed | [An unreadable object counted as held](bugs/unreadable-object-never-repaired.md) |
| fixed | [A restore while workers could not read their records undid uploads and commits](bugs/unreadable-records-count-as-reports.md) |
| fixed | [An upload that release 0.2.0 was validating was not resumed after the upgrade](bugs/upgrade-loses-validating-upload.md) |
| fixed | [An upload was shown as `validating`, and vanished with the store](bugs/validating-upload-without-copies.md) |
| fixed | [A zero-filled range of a CSV file removed rows](bugs/zero-filled-block-drops-csv-rows.md) |
| fixed | [An added coordinator deleted jobs that the others kept](bugs/added-coordinator-deletes-retained-jobs.md) |
| fixed | [A copy of a bundle reverted `data_directory`, and a change of the groups made the loss permanent](bugs/bundle-copy-reverts-data-directory.md) |
| fixed | [A cancelled job's validated upload was lost with the store](bugs/cancelled-job-loses-validated-upload.md) |
| fixed | [A change of the groups undid a confirmed replacement](bugs/change-of-groups-undoes-replacement.md) |
| fixed | [The closing refused a complete upload whose workers' reports were delayed](bugs/closing-ignores-delayed-inventories.md) |
| fixed | [The closing's wait for one upload dropped another, complete one](bugs/closing-wait-drops-other-upload.md) |
| fixed | [Manifests of partitions disabled that of the whole export](bugs/nearer-manifest-hides-lost-partition.md) |
| fixed | [A power loss empties certificates and configuration files](bugs/power-loss-empties-configuration.md) |
| fixed | [Uploads that were complete before the cutoff were refused, because their commits were queued](bugs/queued-commit-misses-cutoff.md) |
| fixed | [A change of the groups deleted the uploads of a job that could still run](bugs/reconfiguration-deletes-kept-uploads.md) |
| fixed | [A manifest was ignored once its export had been compressed](bugs/renamed-export-skips-manifest.md) |
| fixed | [An interrupted retirement of spares erased the members that they had become](bugs/retirement-erases-new-members.md) |
| fixed | [`reference --save-state` overwrote an input file](bugs/saved-state-overwrites-input.md) |
| fixed | [A job acknowledged uploads whose batches its seal could not store](bugs/seal-fails-after-admitted-uploads.md) |
| fixed | [One slow worker got an upload refused that was complete 10 s before the cutoff](bugs/slow-worker-delays-commit-past-cutoff.md) |
| partly fixed | [A loss of the store dropped a complete upload that awaited its commit](bugs/store-loss-drops-uncommitted-upload.md) |
| fixed | [With E = 0, a worker that repeated a wrong dealing got a valid upload refused](bugs/wrong-free-coordinate-gets-upload-refused.md) |
| fixed | [Old workers erased their shares although the new ones were lost](bugs/retirement-ignores-lost-new-shares.md) |
| fixed | [The closing's wait dropped a complete upload that was repeated](bugs/closing-wait-drops-repeated-upload.md) |

## Wrong answer

| State | Bug |
|---|---|
| fixed | [A job that was shown as deleted was shown again through another group](bugs/deleted-job-returns-through-other-group.md) |
| fixed | [A deletion turned an undone audit entry into a confirmed one](bugs/deletion-confirms-undone-entry.md) |
| open | [A dropped change can be listed as confirmed after the time was set back by over 30 days](bugs/dropped-change-is-listed-as-confirmed.md) |
| open | [After a rollback, 2 S + 1 workers that missed a change can show an earlier state](bugs/read-quorum-shows-earlier-state.md) |
| fixed | [A status said that an acknowledged upload had lost shares](bugs/earlier-status-reports-lost-shares.md) |
| partly fixed | [A summary line with few digits is read, and an address that reads as records is refused](bugs/csv-with-two-meanings.md) |
| fixed | [A CSV record of only delimiters was skipped, so later labels shifted](bugs/record-of-delimiters-is-skipped.md) |
| fixed | [In a group of 3 S + 1 workers, a repair from the last D + 1 shares spread a wrong one](bugs/repair-from-last-shares-spreads-wrong-share.md) |
| partly fixed | [Lines of totals that 0.3.0 refused are read](bugs/totals-of-0-3-0-are-read.md) |
| fixed | [A name resolved to an earlier job while the newest one's deletion was unconfirmed](bugs/unconfirmed-deletion-changes-name.md) |
| partly fixed | [A Parquet part without an extension that is truncated to 0 bytes counts as empty](bugs/zero-byte-part-is-read-as-empty.md) |
| partly fixed | [A compressed file that is truncated between frames is read](bugs/file-truncated-between-frames.md) |
| fixed | [Stale parts of a Parquet dataset are read, and missing ones are not noticed](bugs/parquet-summary-is-ignored.md) |
| fixed | [CSV summary lines that are no sums or means in most features are read](bugs/partial-summaries-are-read.md) |
| partly fixed | [A few dense rows among sparse ones make the perturbation lose small clusters](bugs/perturbation-loses-sparse-clusters.md) |
| fixed | [`score` mixes the parts of two exports](bugs/score-mixes-two-exports.md) |
| fixed | [Subtotals of inner CSV sections were read among many zeros or nulls](bugs/sparse-subtotals-are-read.md) |
| partly fixed | [Clusters whose centers the source withheld exchange their indexes](bugs/withheld-centers-exchange-indexes.md) |
| fixed | [A cancelled job denied an upload that its retry included](bugs/cancelled-job-hides-complete-upload.md) |
| fixed | [A cancelled verification went on and replaced a newer result](bugs/cancelled-verification-overwrites-result.md) |
| fixed | [Empty records or a footer after centers added clusters](bugs/centers-footer-adds-clusters.md) |
| fixed | [A data frame of initial centers ignored `feature_names`](bugs/centers-frame-matched-by-position.md) |
| fixed | [A table of initial centers could have other columns than the uploads](bugs/centers-with-other-columns.md) |
| fixed | [Concatenated Parquet files still lost rows if the last part was larger](bugs/concatenated-parquet-with-larger-part.md) |
| fixed | [Two downloads into one directory mixed their files](bugs/concurrent-downloads-mix-files.md) |
| fixed | [A damaged later bzip2 stream ends the file](bugs/damaged-bzip2-stream-drops-rows.md) |
| fixed | [A damaged `reported/` record blocked its job, or was shown](bugs/damaged-report-blocks-job.md) |
| fixed | [After a reconciliation, a flipped bit in a manifest hid an upload from the status](bugs/damaged-sequence-hides-upload.md) |
| fixed | [One flipped bit in the store reordered a holder's labels](bugs/damaged-sequence-reorders-labels.md) |
| fixed | [Uncommitted Databricks files are read, and missing ones are not noticed](bugs/databricks-added-list-is-ignored.md) |
| fixed | [Decimal ids are rounded beside a part with floating-point ids](bugs/decimal-ids-are-rounded.md) |
| fixed | [Links that connect during a delay set the cluster's time back](bugs/delayed-first-heartbeat-moves-cutoff.md) |
| fixed | [A compressed part of 0 bytes counts as empty](bugs/empty-compressed-part-is-skipped.md) |
| fixed | [An empty path uploaded the working directory](bugs/empty-path-uploads-working-directory.md) |
| fixed | [An extension past midnight gave a job the next night's date](bugs/extension-changes-dated-name.md) |
| fixed | [A vector column with a `float16` array beside an integer list lost its fractions](bugs/float-array-beside-integer-list.md) |
| fixed | [A full disk truncated `labels.npy` with status 0](bugs/full-disk-truncates-labels.md) |
| fixed | [Hidden parts of a running or interrupted copy were still skipped](bugs/hidden-part-of-interrupted-copy-is-skipped.md) |
| fixed | [A hidden `.npy` or compressed part without its suffix was skipped](bugs/hidden-part-without-format-suffix.md) |
| fixed | [A hidden file with a vector column is skipped](bugs/hidden-vector-file-is-skipped.md) |
| fixed | [The first id of a CSV block lost its byte order mark](bugs/id-loses-byte-order-mark.md) |
| fixed | [Stray quotes dropped rows, thousands points were misread, and summary lines became records](bugs/known-csv-misreads.md) |
| fixed | [A `labels.parquet` that had become a directory stayed beside the next result](bugs/label-directory-breaks-result.md) |
| fixed | [A late cancellation of the previous night's job let its rows into the next one](bugs/late-cancellation-hides-stale-export.md) |
| fixed | [A holder's late second upload joined the next night's job](bugs/late-named-upload-joins-next-night.md) |
| fixed | [After the loss of a holder's key, a repeated upload counted twice](bugs/lost-key-counts-rows-twice.md) |
| fixed | [After the loss of a holder's key, `participate` accepted stale or withdrawn rows](bugs/lost-key-hides-stale-export.md) |
| fixed | [Labelled subtotals of one feature among many were read as records](bugs/many-labelled-subtotals-are-read-as-records.md) |
| fixed | [After a change of `compact_masks`, workers read stored masks in the wrong format](bugs/mask-setting-change-fails-checks.md) |
| fixed | [Two open jobs could share a name after a loss of the store](bugs/name-depends-on-unconfirmed-job.md) |
| fixed | [Nested ids that mix dates and times lose the time](bugs/nested-ids-lose-the-time.md) |
| fixed | [An upload reported that nothing was saved, and was then saved](bugs/nothing-was-saved-is-false.md) |
| fixed | [A partition directory whose name starts with `_` is skipped](bugs/null-partition-is-dropped.md) |
| fixed | [A repeated CSV header of numeric names became a record](bugs/numeric-header-becomes-a-record.md) |
| fixed | [Object columns of data frames were truncated](bugs/object-columns-are-truncated.md) |
| fixed | [`Client` uploaded while `on_job` was still running](bugs/on-job-callback-does-not-block-upload.md) |
| fixed | [With several groups of 3 S + 1, the reports of one permitted changes of jobs](bugs/one-group-permits-changes.md) |
| fixed | [A CSV part of one foreign line counted as an empty table](bugs/one-line-part-counts-as-empty.md) |
| fixed | [Outputs inside an input directory were uploaded as rows](bugs/output-inside-input-directory.md) |
| fixed | [A hidden part that was only partly written was still skipped](bugs/partial-hidden-part-is-skipped.md) |
| fixed | [`participate` counted a corrected export beside an unfinished one](bugs/participate-counts-export-twice.md) |
| fixed | [A partitioned coordinator reported a pause and decreasing progress](bugs/partitioned-coordinator-reports-pause.md) |
| fixed | [A short pause let a repair spread a wrong share that it had just detected](bugs/pause-spreads-detected-wrong-share.md) |
| fixed | [A job past its cutoff returned from `paused` to `open`](bugs/paused-job-reopens-after-cutoff.md) |
| fixed | [The third header line of a pandas pivot table became a record](bugs/pivot-header-becomes-a-record.md) |
| fixed | [A pivot table's last row of weighted means was read as a record](bugs/pivot-margin-is-read.md) |
| fixed | [Polars ids become memory addresses or crash, and an unused Int128 column is refused](bugs/polars-columns.md) |
| fixed | [A quoted TSV file with a malformed quote was read without quoting](bugs/quoted-tsv-is-read-without-quoting.md) |
| fixed | [A named index replaces a column that differs in case](bugs/range-index-replaces-column.md) |
| fixed | [A recovery made an earlier release's last job current again](bugs/recovery-makes-old-night-current.md) |
| fixed | [A recovery reset a succeeded job's `ended_at`](bugs/recovery-resets-end-time.md) |
| fixed | [A recursive shell pattern uploaded the uncommitted parts of a write](bugs/recursive-pattern-reads-failed-write.md) |
| fixed | [`reference` depended on the order of more than 128 equally long paths](bugs/reference-depends-on-path-order.md) |
| fixed | [`reference` missed values that changed between its iterations](bugs/reference-misses-changed-values.md) |
| fixed | [`reference` could not reproduce a job in which a holder had two uploads](bugs/reference-takes-upload-for-holder.md) |
| fixed | [A repeated numeric header became a record if a name was not UTF-8](bugs/repeated-header-in-other-encoding.md) |
| fixed | [The old rows of a part that was replaced during the transfer were submitted](bugs/replaced-part-of-equal-size.md) |
| fixed | [A restore undid the extension and the excused holders of a succeeded job](bugs/restore-reverts-extension.md) |
| fixed | [Storing a lost upload again changed the order of `labels.npy`](bugs/restored-upload-reorders-labels.md) |
| fixed | [A resumed `participate` counts the old export beside its correction](bugs/resumed-participate-counts-twice.md) |
| fixed | [A returning holder changes the indexes of a warm start's clusters](bugs/returning-holder-reassigns-clusters.md) |
| fixed | [`reference` left an earlier run's labels beside new centers](bugs/reused-directory-keeps-stale-labels.md) |
| fixed | [The previous night's `labels.parquet` stayed if it was damaged or saved again](bugs/rewritten-label-table-stays.md) |
| fixed | [A row that was appended while the last segments were sent was omitted](bugs/row-appended-during-transfer.md) |
| fixed | [Masked values from a `RowSource` skip the bounds check and the scaling](bugs/row-source-ignores-masks.md) |
| fixed | [An edited `privacy_threshold` was accepted, and earlier results failed](bugs/edited-threshold-is-accepted.md) |
| fixed | [`score` gave fraud an ordinary cluster's label when its center was withheld](bugs/score-mislabels-withheld-clusters.md) |
| fixed | [`score` read `"25,000"` as 25.0](bugs/score-reads-outliers-as-small-amounts.md) |
| fixed | [k-means++ depends on the holders' names if two sort keys collide](bugs/seeding-key-collision.md) |
| fixed | [The search in short CSV sections read some subtotals, and refused imputed records](bugs/short-section-search-misjudges-rows.md) |
| fixed | [A correctly escaped Spark file lost rows](bugs/spark-quoted-null-drops-rows.md) |
| fixed | [Nulls of a sparse integer column and masks in a vector column became values](bugs/sparse-integer-null-becomes-minimum.md) |
| fixed | [A stale or withdrawn export without `--name` was refused once, and then joined the third night's job](bugs/stale-default-export-joins-later-job.md) |
| fixed | [`participate` accepted the stale export of a holder that the previous seal had excluded](bugs/stale-export-of-excluded-holder.md) |
| fixed | [An upload that begins after the cutoff is acknowledged](bugs/stale-heartbeats-admit-late-upload.md) |
| fixed | [A stale export was refused once, and then joined the third night's job](bugs/stale-named-export-joins-later-job.md) |
| fixed | [Subtotals of list prices at one position of most parts were read](bugs/subtotals-of-list-prices-are-read.md) |
| fixed | [Summary lines without an id were read among dependent records](bugs/summary-lines-without-ids-are-read.md) |
| fixed | [A trailer such as `T,2,5.0` became a record](bugs/trailer-becomes-a-record.md) |
| fixed | [A TSV file that was truncated inside a quoted field was read without quoting](bugs/truncated-tsv-is-read.md) |
| fixed | [A tuple id of a date and a time lost the time](bugs/tuple-id-loses-time.md) |
| fixed | [A timed-out creation returned beside its repetition](bugs/unconfirmed-creation-returns.md) |
| fixed | [An unconfirmed seal let `participate` save stale or withdrawn rows](bugs/unconfirmed-seal-skips-stale-check.md) |
| fixed | [An unconfirmed withdrawal hid an upload whose rows later entered the result](bugs/unconfirmed-withdrawal-hides-upload.md) |
| fixed | [A restart of `participate` uploaded withdrawn rows again](bugs/unit-restart-undoes-withdrawal.md) |
| fixed | [A hidden part that the client may not read was skipped](bugs/unreadable-hidden-part-is-skipped.md) |
| fixed | [After an upgrade from 0.1.0, saved rows could be added again](bugs/upgrade-counts-rows-twice.md) |
| fixed | [After an upgrade, `participate` uploaded withdrawn rows again](bugs/upgrade-forgets-withdrawn-rows.md) |
| fixed | [The error of an upload showed an unconfirmed cancellation](bugs/upload-error-shows-unconfirmed-cancellation.md) |
| fixed | [Rows that were appended or copied during an upload's second pass were omitted](bugs/upload-misses-appended-rows.md) |
| fixed | [Parts that are written between an upload's two passes are omitted](bugs/upload-misses-parts-written-meanwhile.md) |
| fixed | [After a lost key, a withdrawn export was refused once, and then saved](bugs/withdrawn-named-export-returns.md) |
| fixed | [`participate` uploads withdrawn rows under another name, in another order or to a replacement job](bugs/withdrawn-rows-return.md) |
| fixed | [A withheld center vanished from a CSV file of centers, and was refused in Parquet](bugs/withheld-center-in-a-table.md) |
| fixed | [Without surplus answers and with S workers down, one wrong bit gave a wrong result with the state `succeeded`](bugs/wrong-share-gives-wrong-result.md) |
| fixed | [`job cancel` leaves a job that failed at its cutoff sealable](bugs/cancel-leaves-failed-job-sealable.md) |
| refuted | [Without surplus answers, an error might pass in a batch that is too large for a fresh sharing](bugs/large-batch-without-fresh-sharing.md) |
| refuted | [Corruption in the rotation code was suspected to escape the checks](bugs/rotation-code-untested-under-corruption.md) |
| fixed | [Concurrent verifications lost one upload's estimates](bugs/concurrent-verifications-lose-estimates.md) |
| fixed | [A job that was created under a fast clock stayed the newest of its name](bugs/fast-clock-makes-old-job-the-newest.md) |
| fixed | [`cluster check` passed while the disks of an idle cluster had failed](bugs/idle-failing-disks-pass-check.md) |
| fixed | [`job metrics` without a baseline listed every worker as restarted](bugs/job-metrics-lists-unrestarted-workers.md) |
| fixed | [A host at a retired address got the retired host's bundle](bugs/moved-host-gets-retired-bundle.md) |
| fixed | [An outcome's name became a spreadsheet formula](bugs/outcome-name-becomes-formula.md) |
| fixed | [A plot lost a name that its font lacked](bugs/outcome-name-is-lost-in-plot.md) |
| fixed | [The reason of a paused job named healthy links](bugs/pause-reason-names-healthy-links.md) |
| fixed | [`plan` accepted jobs that a cluster refuses](bugs/plan-accepts-job-beyond-limits.md) |
| partly fixed | [`predict` gave the rows of a withheld cluster another label](bugs/predict-hides-uncertain-labels.md) |
| fixed | [`participate` reported invalid input after it had saved its upload](bugs/replaced-export-claims-nothing-was-saved.md) |
| fixed | [`replace-worker` preferred the spare on the host that was being replaced](bugs/replacement-picks-spare-on-same-host.md) |
| fixed | [`report --previous` compared centers with reordered columns](bugs/report-compares-reordered-columns.md) |
| fixed | [`report --previous` denied a change of rates that it had not compared](bugs/report-denies-uncompared-rates.md) |
| fixed | [`report --previous` hid a rise in fraud behind a wrong match](bugs/report-matches-withheld-cluster-to-another.md) |
| fixed | [`report --previous` misjudged elevated rates](bugs/report-misjudges-elevated-rates.md) |
| fixed | [`report --previous` denied a new fraud cluster whose center was withheld](bugs/report-omits-withheld-new-cluster.md) |
| fixed | [`metadata restore` accepted a worker's configuration](bugs/restore-accepts-worker-config.md) |
| fixed | [Retiring one worker left one group of two](bugs/retired-worker-halves-groups.md) |
| fixed | [A retired worker kept its part of the host](bugs/retired-worker-keeps-resources.md) |
| fixed | [Every `cluster check` passed while a standby coordinator's key was revoked](bugs/revoked-coordinator-passes-check.md) |
| fixed | [`score` missed a rewrite that kept the file's status](bugs/rewrite-with-equal-status-is-missed.md) |
| fixed | [`score` read an array's outcome column as a feature](bugs/score-accepts-shifted-columns.md) |
| fixed | [A selected Parquet part could differ from `_metadata`](bugs/selected-part-differs-from-summary.md) |
| fixed | [Workers behind a slow link were reported as having wrong clocks](bugs/slow-link-reports-wrong-clocks.md) |
| fixed | [`cluster down` during the start of `cluster up --restart` is undone](bugs/stop-during-start-is-undone.md) |
| fixed | [After the upgrade, `participate` accepted the previous export in another row order](bugs/upgrade-accepts-stale-export.md) |
| fixed | [Withdrawn outcome flags entered a replacement job](bugs/withdrawn-flags-join-replacement-job.md) |
| fixed | [A coordinator's wrong clock removed the finish estimate, or made it an hour late](bugs/wrong-clock-falsifies-finish-estimate.md) |
| fixed | [Later jobs inherited the creation time of a fast clock](bugs/later-jobs-inherit-wrong-creation-time.md) |

## Leak

| State | Bug |
|---|---|
| fixed | [A worker that was added at the upgrade received the rows in plaintext](bugs/added-worker-receives-rows.md) |
| partly fixed | [The offsets of many jobs with one seed point cancel in their mean](bugs/offsets-cancel-over-many-jobs.md) |
| given up | [A record that occurs 10 times is released as a center](bugs/repeated-row-released-as-center.md) |
| given up | [Two jobs over nearly the same rows reveal the rows in which they differ](bugs/two-jobs-reveal-differing-rows.md) |
| partly fixed | [The centers of iteration 1 determine the rows that k-means++ chose](bugs/first-iteration-reveals-seed-rows.md) |
| partly fixed | [`fit-centers` wrote a multiple of a record with 4 to 19 copies or near-copies](bugs/fit-centers-reveals-repeated-row.md) |
| partly fixed | [Holders who know nearly the whole sample enumerate the remaining rows](bugs/offset-key-can-be-enumerated.md) |
| partly fixed | [With 0/1 features, thresholds on the centers yield the rows that k-means++ chose](bugs/rounded-centers-reveal-seed-rows.md) |
| fixed | [The administrator's client keeps using a coordinator that it has revoked](bugs/administrator-uses-revoked-coordinator.md) |
| fixed | [One memory error in a lockstep decoding could give T colluders a further share](bugs/decoded-share-becomes-wrong-factor.md) |
| fixed | [The error of a failed Arrow stream quoted a value](bugs/failed-stream-quotes-value.md) |
| fixed | [A service that an unexpected exception ended logged no cause, or its message](bugs/fatal-error-is-not-logged.md) |
| fixed | [The administrator's first key cannot be revoked after its replacement](bugs/first-admin-key-not-revocable.md) |
| fixed | [`fit-centers` splits along the direction of one outlier](bugs/fit-centers-axis-reveals-row.md) |
| fixed | [`fit-centers` reveals outliers that come in pairs or small groups](bugs/fit-centers-reveals-outlier-pair.md) |
| fixed | [A killed download left a hidden file with ids](bugs/killed-download-leaves-ids.md) |
| fixed | [A holder's labels determine rows that `minimum_cluster_size` keeps as centers](bugs/minimum-cluster-size-reveals-seed-rows.md) |
| fixed | [A repeated `certificate request --new-key` reuses the pending key](bugs/new-key-reuses-pending-key.md) |
| fixed | [With a read-only key directory, a client forgot its revocations](bugs/read-only-key-directory-loses-revocations.md) |
| fixed | [A removed holder's upload is reported as refused, and then included](bugs/refused-upload-of-revoked-holder-is-included.md) |
| fixed | [After a restore, a coordinator accepted revoked keys until it had reconciled](bugs/restore-readmits-revoked-key.md) |
| fixed | [Revoking the coordinator's host confirms revocations that no worker stores](bugs/revocation-dropped-with-coordinator-key.md) |
| fixed | [A coordinator that starts without its store serves metrics to a revoked key](bugs/revoked-key-reads-metrics-after-restart.md) |
| fixed | [An unverified worker with a read-only disk never got new revocations](bugs/unverified-worker-misses-revocations.md) |
| fixed | [After an upgrade from 0.2.0, a replacement gives one operator T + 1 positions](bugs/upgrade-keeps-operator-spellings.md) |
| fixed | [The only holder of a warm start solves for a foreign row that the source withheld](bugs/warm-start-known-offset-key.md) |
| fixed | [A warm start reveals reseeded rows, and withheld centers of its source that are rows](bugs/warm-start-reveals-withheld-rows.md) |
| refuted | [The privacy audits fail on the programs of a group without surplus answers](bugs/recomputed-tasks-fail-privacy-audits.md) |
| fixed | [A copy of a bundle overwrote a host's key with its revoked one](bugs/bundle-copy-restores-revoked-key.md) |
| fixed | [An edit of a signed cluster file was signed again](bugs/edited-signed-file-is-signed-again.md) |
| fixed | [A revoked key reaches etcd through a renewal, new members or a revoked member](bugs/etcd-revocations-have-gaps.md) |
| fixed | [More precision weakens a holder's own release size](bugs/holder-release-size-ignores-precision.md) |
| fixed | [Two iterations, or two jobs with the advised size, reveal a row's 0/1 features](bugs/iteration-shift-reveals-flags.md) |
| fixed | [A job took a holder's outcome as a feature](bugs/outcome-column-as-feature.md) |
| fixed | [A piped core dump contains shares and seeds](bugs/piped-core-dump-has-shares.md) |
| fixed | [A removed holder's consent lowered T](bugs/removed-holder-consents.md) |
| fixed | [A new `cluster.toml` lowered a client's T without consent](bugs/replaced-cluster-file-skips-consent.md) |
| fixed | [A worker that was down during a complete move kept its shares after the advised start](bugs/retired-worker-misses-complete-move.md) |
| fixed | [A retired worker stopped its host's start, or never repeated a failed deletion](bugs/retired-worker-start-or-deletion-fails.md) |
| fixed | [Retired workers kept their shares](bugs/retired-workers-keep-shares.md) |
| partly fixed | [A revoked host keeps its access to etcd](bugs/revoked-host-keeps-access-to-etcd.md) |
| fixed | [The documents had a holder share a directory with its private estimates](bugs/shared-download-has-private-estimates.md) |
| given up | [A chain still reveals rows through sums over clusters, small edits and new names](bugs/sums-over-clusters-reveal-a-row.md) |
| fixed for the shift of each center | [Consecutive warm starts reveal a row that no holder has changed](bugs/warm-start-reveals-unchanged-row.md) |
| fixed | [One start without the volume disabled the check of `data_directory`](bugs/absent-volume-disables-bundle-guard.md) |
| fixed | [The `retired` marker of release 0.5.0 counted as proof of a deletion](bugs/earlier-marker-counts-as-erased.md) |

## Hang or crash

| State | Bug |
|---|---|
| fixed | [A coordinator that reaches only a spare with an unconfirmed revocation ends every generation](bugs/spare-revocation-ends-generations.md) |
| fixed | [A coordinator that reached only an unverified worker ended every activation](bugs/partitioned-coordinator-ends-activations.md) |
| open | [An unanswered DNS query for one etcd host delays the start of the others](bugs/unanswered-lookup-delays-etcd-start.md) |
| given up | [An upgraded coordinator ended a coordinator of the earlier release](bugs/earlier-release-shares-store.md) |
| given up | [A worker that first connected during a batch could not replace a paused one](bugs/late-worker-cannot-join-attempt.md) |
| given up | [A `RowSource` that is bound to a thread fails an upload](bugs/row-source-changes-threads.md) |
| given up | [Workers with heartbeats but no peers can stall a batch](bugs/worker-without-peers-stalls-batch.md) |
| given up | [With S workers down, one wrong copy paused a small group](bugs/wrong-copy-pauses-small-group.md) |
| given up | [In a group of 4 with no worker down, one wrong share blocked a download or failed a job](bugs/wrong-share-blocks-group-of-four.md) |
| partly fixed | [Listing many datasets with `_metadata` took quadratic time](bugs/dataset-check-is-quadratic.md) |
| partly fixed | [A pause abandons a batch that omits a worker without masks](bugs/pause-abandons-batch-with-masks.md) |
| partly fixed | [A coordinator that was paused inside a SQLite write blocked the others](bugs/paused-sqlite-writer-blocks-cluster.md) |
| partly fixed | [Temporary read errors on more than S workers discard finished batches](bugs/read-errors-discard-batches.md) |
| partly fixed | [Restarts in rotation stopped a job for as long as they lasted](bugs/rolling-restarts-stop-job.md) |
| partly fixed | [An unconfirmed upload or withdrawal made a paused job's status time out](bugs/unconfirmed-upload-blocks-status.md) |
| partly fixed | [Three unreliable fault tests might show bugs of the system](bugs/unreliable-fault-tests.md) |
| fixed | [An upload that full disks could not validate blocked a closed job](bugs/upload-on-full-disks-blocks-closed-job.md) |
| fixed | [Outputs of abandoned attempts filled the healthy disks](bugs/abandoned-outputs-fill-disks.md) |
| fixed | [The disk check omitted the results of earlier uploads](bugs/admission-omits-earlier-results.md) |
| fixed | [Admission omitted the memory of updates and transfers](bugs/admission-omits-memory.md) |
| fixed | [The disk check omitted the staged shares that other holders had yet to send](bugs/admission-omits-unsent-shares.md) |
| fixed | [A name that stdout cannot encode failed a command after its change](bugs/ascii-stdout-fails-upload.md) |
| fixed | [The copy of a batch could exceed the frame limit and the memory of a batch](bugs/batch-copy-exceeds-limits.md) |
| fixed | [A blocked read defeated `--timeout`, SIGTERM and Ctrl-C](bugs/blocked-read-defeats-timeout.md) |
| fixed | [Under rotating pauses, a job reported `paused` while a repair waited](bugs/blocking-repair-reports-pause.md) |
| fixed | [The disk check omitted the validating uploads of a cancelled job](bugs/cancelled-job-upload-is-not-counted.md) |
| fixed | [Building the circuit for 1,000 clusters exceeds a small memory budget](bugs/circuit-build-memory.md) |
| fixed | [A closed standard stream aborted the client](bugs/closed-stdin-aborts-client.md) |
| fixed | [The repairs that a commit waited for were not urgent](bugs/commit-repairs-not-urgent.md) |
| fixed | [A suspect kept its wrong share of a committed object, so the job stayed paused](bugs/committed-wrong-share-is-kept.md) |
| fixed | [The coordinator built circuits on its event loop](bugs/coordinator-builds-circuits-on-loop.md) |
| fixed | [Coordinators kept aborting each other's reconciliation](bugs/coordinators-preempt-reconciliation.md) |
| fixed | [Two crashing etcd members of five delayed a new store by minutes](bugs/crashing-members-delay-etcd-bootstrap.md) |
| fixed | [Occasional late heartbeats abandoned an advancing attempt](bugs/degraded-time-never-resets.md) |
| fixed | [A coordinator's stored record stayed outdated](bugs/delayed-write-restores-coordinator-record.md) |
| fixed | [`job delete` was unavailable where `replace-worker` demanded it](bugs/delete-command-needs-read-quorum.md) |
| fixed | [After a discarded interrupt, a command ignored all signals](bugs/discarded-interrupt-disables-signals.md) |
| fixed | [The disk check refused uploads that fit](bugs/disk-check-refuses-fitting-uploads.md) |
| fixed | [An early batch stalled on links that were already known to fail](bugs/early-batch-stalls-on-known-link.md) |
| fixed | [A proposer that could not reach its voters blocked a new etcd store](bugs/etcd-election-follows-blocked-proposer.md) |
| fixed | [An etcd member with an earlier state of its disk exited at every start](bugs/etcd-member-with-earlier-disk.md) |
| fixed | [The election of a new etcd store's token stayed at 2:2](bugs/etcd-token-election-ties.md) |
| fixed | [A worker that could not connect to its group's coordinator got no repair](bugs/expired-coordinator-keeps-lease.md) |
| fixed | [S failed links stopped a job that would finish if S of their workers were dead](bugs/failed-links-defeat-agreement.md) |
| fixed | [`cluster up --restart` skips all later processes while one cannot start](bugs/failed-restart-blocks-others.md) |
| fixed | [One etcd member that kept crashing blocked a new store](bugs/failing-proposer-blocks-etcd-bootstrap.md) |
| fixed | [Repeated requests gave a full disk's reserve to another program](bugs/fences-drain-disk-reserve.md) |
| fixed | [`fit-centers` stalled on rows that are nearly all zero](bugs/fit-centers-stalls-on-sparse-rows.md) |
| fixed | [A child that was forked after a `Client` had connected crashed at exit](bugs/forked-child-crashes-at-exit.md) |
| fixed | [One full disk caused endless repair traffic](bugs/full-disk-repair-loop.md) |
| fixed | [A partition between two groups was reported as a running job](bugs/group-partition-reports-running.md) |
| fixed | [Every attempt omitted the healthy end of a broken link](bugs/healthy-end-of-link-is-omitted.md) |
| fixed | [With many holders, the pass before the final update exceeds the memory budget](bugs/holder-count-memory.md) |
| fixed | [The copy of a batch for its second computation could exceed the frame limit](bugs/holder-weights-exceed-frame-limit.md) |
| fixed | [One hung disk kept a stalled attempt from timing out](bugs/hung-disk-attempt-never-ends.md) |
| fixed | [One hung disk kept the memory of a finished mask preparation reserved](bugs/hung-disk-blocks-admission.md) |
| fixed | [One hung disk stopped all repairs of its group](bugs/hung-disk-blocks-repair.md) |
| fixed | [A mount that hangs defeated `--timeout` and SIGTERM](bugs/hung-mount-defeats-timeout.md) |
| fixed | [A group was not repaired while a member was silent to its lease's owner](bugs/idle-lease-stays-with-silent-link.md) |
| fixed | [A repair that ignored a healthy suspect could never locate a wrong share](bugs/ignored-suspect-hides-wrong-share.md) |
| fixed | [On slow workers, no repetition of a seal could finish](bugs/slow-copies-never-confirm.md) |
| fixed | [On congested uplinks, moves of a group's lease cancelled every preparation](bugs/lease-moves-cancel-preparations.md) |
| fixed | [Under rotating pauses, an inconsistent upload delayed the seal of a small group](bugs/inconsistent-upload-delays-seal.md) |
| fixed | [An interrupt during the renames left no result](bugs/interrupt-removes-earlier-result.md) |
| fixed | [A coordinator without the metadata store deleted the masks of newer jobs](bugs/isolated-coordinator-deletes-masks.md) |
| fixed | [An isolated coordinator refuses a valid `job create`](bugs/isolated-coordinator-refuses-creation.md) |
| fixed | [Finished jobs saturated the coordinators](bugs/job-history-saturates-coordinator.md) |
| fixed | [A record above 1 MiB ended the coordinator at every start](bugs/job-record-limit-ends-coordinator.md) |
| fixed | [A seal above 8 MiB closed healthy workers' links](bugs/large-seal-closes-worker-links.md) |
| fixed | [Large validations were abandoned while they stored their outputs](bugs/large-validations-abandoned.md) |
| fixed | [A holder that was late for a replacement job waited for the older one](bugs/late-holder-waits-for-older-job.md) |
| fixed | [A start before the volume was mounted replaced the etcd member](bugs/late-volume-removes-etcd-member.md) |
| fixed | [A group stayed with a coordinator that reached no quorum of writable disks](bugs/lease-stays-without-writable-quorum.md) |
| fixed | [After a loss of the metadata, the attempt of a paused coordinator blocked its group](bugs/lost-lease-blocks-group.md) |
| fixed | [A job stayed paused after a part of a divided update was lost](bugs/lost-update-part-stalls-job.md) |
| fixed | [With mixed etcd builds, `cluster up` replaced a healthy member](bugs/mixed-etcd-builds-remove-healthy-member.md) |
| fixed | [The estimates of nulls needed memory in the square of the features](bugs/null-estimates-are-quadratic.md) |
| fixed | [A numpy string or boolean as an argument raises `TypeError`](bugs/numpy-string-arguments.md) |
| fixed | [The totals of earlier passes filled the disks of an admitted job](bugs/obsolete-totals-fill-disks.md) |
| fixed | [A worker exited at its open-file limit](bugs/open-file-limit-ends-worker.md) |
| fixed | [`participate` notices a directory named `labels.parquet` only after the job](bugs/output-name-directory-is-noticed-late.md) |
| fixed | [A job stopped while an overload kept expiring the leases](bugs/overload-expires-leases.md) |
| fixed | [`participate` raised `KeyError` after a correction under another name](bugs/participate-key-error-after-correction.md) |
| fixed | [`participate` raised a bare `OSError` if `stat` failed](bugs/participate-raises-os-error.md) |
| fixed | [One paused worker blocked the reconciliation, and a hung disk delayed it by 5 s per record](bugs/paused-worker-blocks-reconciliation.md) |
| fixed | [An upload became complete although its shares were lost while it waited](bugs/queued-upload-loses-shares.md) |
| fixed | [A read-only etcd volume kept the host's other processes from starting](bugs/read-only-etcd-volume-stops-host.md) |
| fixed | [`cluster up` reported success for an etcd member that had failed to rejoin](bugs/rejoining-etcd-member-takes-obsolete-id.md) |
| fixed | [After a failed check, a hung disk stopped a repair](bugs/repair-counts-hung-sender.md) |
| fixed | [A replaced SQLite file was corrupted by its predecessor's log](bugs/replaced-file-keeps-old-log.md) |
| fixed | [A disk without free inodes stored no record](bugs/reserve-lacks-inodes.md) |
| fixed | [After a coordinator's restart, `replace-worker` demands the deletion of repairable jobs](bugs/restart-demands-deletion-for-replacement.md) |
| fixed | [A restarting coordinator took the lease back each time, and blocked uploads](bugs/restarting-coordinator-blocks-uploads.md) |
| fixed | [A restore ended every coordinator if an unsealed job had a discarded upload](bugs/restore-after-discarded-upload.md) |
| fixed | [One returning worker's records started endless reconciliations](bugs/returning-worker-repeats-reconciliation.md) |
| fixed | [An `AsyncClient` timed out on a second event loop](bugs/reused-async-client-times-out.md) |
| fixed | [Revoked spares block a reconciliation](bugs/revoked-spares-block-recovery.md) |
| fixed | [`cluster up` fails after a worker was revoked](bugs/revoked-worker-prevents-start.md) |
| fixed | [A metadata command as root left SQLite files that belonged to root](bugs/root-command-leaves-root-sqlite-file.md) |
| fixed | [A running batch waited its full timeout on links that were already known to fail](bugs/running-attempt-stalls-on-known-link.md) |
| fixed | [The packing of the k-means++ sample exceeds the frame limit, and its job pauses for ever](bugs/seeding-frame-limit.md) |
| fixed | [The packing of the k-means++ sample takes 6 to 7 times a worker's memory budget](bugs/seeding-pack-memory.md) |
| fixed | [A shared client neither timed out nor replaced stalled tunnels](bugs/shared-client-keeps-stalled-tunnels.md) |
| fixed | [One slow link delayed the repairs that tasks waited for](bugs/slow-link-blocks-repair.md) |
| fixed | [Slow, healthy links abandoned attempts](bugs/slow-links-abandon-attempts.md) |
| fixed | [`replace-worker` chose a spare without a working disk](bugs/spare-with-faulty-disk-is-chosen.md) |
| fixed | [A spare with a full disk got a position beside a healthy one](bugs/spare-with-full-disk-is-chosen.md) |
| fixed | [A partition during a lockstep hop was reported without its links](bugs/stalled-hop-names-no-links.md) |
| fixed | [Stalled connections to workers were never replaced](bugs/stalled-worker-tunnels-never-replaced.md) |
| fixed | [The expiry of one coordinator's lease cancelled the other's attempts](bugs/standby-coordinator-pauses-stop-job.md) |
| fixed | [A round of k-means++, a reseeding or a sort can exceed a small memory budget](bugs/start-task-memory.md) |
| fixed | [With more than S workers down at a cutoff, concurrent statuses timed out](bugs/statuses-queue-for-a-fence.md) |
| fixed | [A stopped etcd member showed in neither `/health` nor the metrics](bugs/stopped-etcd-member-has-no-metric.md) |
| fixed | [After failed checks, a worker with a hung or full disk stopped a task for ever](bugs/sweep-counts-unwritable-worker.md) |
| fixed | [Unanswered DNS queries for a few hosts blocked every new connection](bugs/unanswered-lookups-block-connections.md) |
| fixed | [An unclosed `Client` sometimes aborted at exit](bugs/unclosed-client-aborts-at-exit.md) |
| fixed | [One undeletable file blocked the deletions after it](bugs/undeletable-file-blocks-deletions.md) |
| fixed | [10,000 undeletable files blocked the deletion of others](bugs/undeletable-files-fill-request.md) |
| fixed | [A result of k-means++ that only an absent worker could repair was not recomputed](bugs/unreachable-sample-stalls-job.md) |
| fixed | [An unreadable sector of an etcd database ended the launcher](bugs/unreadable-etcd-database-ends-launcher.md) |
| fixed | [One unreadable, obsolete record kept a worker out of the quorum](bugs/unreadable-obsolete-record-costs-a-worker.md) |
| fixed | [One of many concurrent uploads got no answer for 60 s](bugs/upload-starves-after-conflicts.md) |
| fixed | [One full or read-only disk stopped a validation](bugs/validation-never-repaired.md) |
| fixed | [A worker wrote a line that was not JSON to its log](bugs/warning-is-not-logged-as-json.md) |
| fixed | [One worker filled the file system of the metadata store](bugs/worker-fills-disk-of-metadata.md) |
| fixed | [Workers on one file system each reported all its free space](bugs/workers-count-one-disk-repeatedly.md) |
| refuted | [Batches might not be copied from group 0, or when the pauses move](bugs/batches-not-copied-from-home-group.md) |
| refuted | [A conversion that runs out of pivot owners was suspected to stop its job](bugs/conversion-runs-out-of-pivot-owners.md) |
| fixed | [After an abandoned change, a job with a lost object blocked every later one](bugs/abandoned-transfer-is-never-deleted.md) |
| fixed | [A coordinator kept dialing etcd's old private address](bugs/coordinator-keeps-old-private-address.md) |
| fixed | [The space that shares leave is too small for etcd](bugs/disk-margin-too-small-for-etcd.md) |
| fixed | [An engine that was paused during its start was replaced after 120 s](bugs/engine-paused-at-start.md) |
| fixed | [One process that cannot start keeps its whole host down](bugs/failed-process-stops-whole-host.md) |
| partly fixed | [Full disks of the old group stopped a change without a named cause](bugs/full-old-disks-block-transfer.md) |
| fixed | [A job's own traffic expired the coordinators' leases](bugs/full-uplinks-expire-leases.md) |
| fixed | [An open job with `expected_row_count = 10**12` blocked the coordinator](bugs/huge-expected-row-count-blocks-coordinator.md) |
| fixed | [Each interrupted complete upload delayed the seal by a further 60 s](bugs/interrupted-uploads-expire-in-series.md) |
| fixed | [`job metrics` crashed for a job that was recovered from the workers](bugs/job-metrics-without-timings.md) |
| fixed | [A worker whose inventory exceeds 64 MiB reconnects in a loop](bugs/large-inventory-never-connects.md) |
| fixed | [After a year of retained nights, one lost disk stops every job](bugs/lost-disk-with-history-stops-jobs.md) |
| fixed | [The nightly timer skipped a night if its machine was off at 18:00](bugs/nightly-timer-skips-night.md) |
| fixed | [Before Linux 6.15, a dead connection stays open for 15 minutes](bugs/old-kernel-keeps-dead-connections.md) |
| fixed | [After a wipe, a partition stopped a job for a minute](bugs/partition-after-wipe-stops-job.md) |
| fixed | [With per-feature bounds, planning a job cost the coordinator 1 MiB per feature](bugs/per-feature-bounds-exhaust-coordinator-memory.md) |
| fixed | [A read-only bundle kills every process of its host](bugs/read-only-bundle-kills-host.md) |
| fixed | [A removed holder's `participate` never ended while one coordinator was down](bugs/removed-holder-retries-for-ever.md) |
| fixed | [Attempts omitted a restarted worker instead of isolated ones](bugs/restarted-worker-is-omitted.md) |
| fixed | [A coordinator with a slow link to etcd kept its leases beside healthy standbys](bugs/slow-store-link-prevents-failover.md) |
| fixed | [A spare that missed the move of the coordinator never returned](bugs/spare-misses-coordinator-move.md) |
| fixed | [The disk check omitted the sample of k-means++](bugs/start-overfills-admitted-disks.md) |
| fixed | [Two coordinators admitted two uploads of which the disks fit one](bugs/two-coordinators-overfill-disks.md) |
| fixed | [Concurrent uploads were admitted one at a time](bugs/uploads-queue-behind-each-other.md) |
| fixed | [A wrong path in one `config.toml` keeps the host's other processes stopped](bugs/wrong-path-stops-whole-host.md) |
| fixed | [New groups included an excluded spare, and the command waited for it](bugs/excluded-spare-blocks-new-groups.md) |
| fixed | [A signal during a process's start leaves a zombie](bugs/interrupted-spawn-leaves-zombie.md) |

## False refusal

| State | Bug |
|---|---|
| fixed | [A snapshot's rejected upload refused its correction](bugs/restored-upload-refuses-correction.md) |
| open | [Memory grows with the pages of a Parquet file](bugs/large-pages-grow-memory.md) |
| open | [Large, nearly constant features among sentinels are refused as sums](bugs/timestamps-look-like-sums.md) |
| fixed | [An upload timed out in the queue of a healthy coordinator](bugs/queued-upload-times-out.md) |
| given up | [Repayments that equal the preceding purchases were refused as subtotals](bugs/card-repayment-is-refused.md) |
| given up | [Memory grows with categorical ids](bugs/categorical-ids-grow-memory.md) |
| given up | [A feature with only values such as `1` and `1.085` is refused](bugs/exchange-rate-is-refused.md) |
| given up | [A last CSV record with a word below numeric ids can be refused](bugs/last-word-id-is-refused.md) |
| given up | [Consecutive ids in a pandas index are no id column of a Parquet file](bugs/range-index-ids-are-refused.md) |
| given up | [Small CSV uploads are refused as having totals](bugs/small-uploads-look-like-totals.md) |
| given up | [After an upgrade on full disks, no record can be stored](bugs/upgrade-on-full-disks.md) |
| fixed | [`participate` gives up its result if one of several parts is absent for a while](bugs/absent-part-loses-the-result.md) |
| partly fixed | [Records of correlated features were refused as medians or extremes](bugs/correlated-records-look-like-statistics.md) |
| partly fixed | [Drifting prices were refused as the means of other rows](bugs/drifting-prices-look-like-means.md) |
| open | [A last record of the merchant TOTAL is refused](bugs/last-merchant-total-is-refused.md) |
| partly fixed | [After the loss of a key, `participate` refused every new upload name](bugs/lost-key-refuses-dated-names.md) |
| fixed | [A new export during a wait for free disks gave `participate` status 2](bugs/new-export-ends-wait-for-disks.md) |
| fixed | [A waiting `participate` fails after its holder has replaced the upload during an outage](bugs/participate-stores-again-for-any-reason.md) |
| partly fixed | [A complete partition is refused because of other partitions of its dataset](bugs/partition-is-refused-for-other-partitions.md) |
| fixed | [`score` failed on unchanged files whose inodes were renumbered](bugs/renumbered-inodes-fail-score.md) |
| partly fixed | [A single record that is imputed in every feature is refused as a summary line](bugs/single-imputed-record-is-refused.md) |
| fixed | [A quoted field that ended in a backslash turned permitted nulls into errors](bugs/backslash-and-null-are-refused.md) |
| fixed | [A `Client` failed once the main thread had returned](bugs/client-fails-after-main-thread-returns.md) |
| fixed | [After a restart, a job past its cutoff had no status while S + 1 workers were down](bugs/cutoff-hides-paused-status.md) |
| fixed | [A damaged `labels.parquet` blocked every result, and `reference` deleted one of no download](bugs/damaged-label-table-blocks-result.md) |
| fixed | [After a restart, one group's outage blocked downloads from the other](bugs/decodable-result-unavailable.md) |
| fixed | [The default name of four Spark parts was too long](bugs/default-name-is-too-long.md) |
| fixed | [Deleting a replaced job made `participate` exit with status 2](bugs/deleted-job-refuses-replacement.md) |
| fixed | [`participate` refused a replacement job that preceded the cancellation](bugs/early-replacement-job-is-refused.md) |
| fixed | [One expired worker certificate kept a local cluster from starting](bugs/expired-worker-prevents-start.md) |
| fixed | [A job that has failed permanently reserves disk for its results](bugs/failed-job-reserves-disk.md) |
| fixed | [`fit-centers` refuses zero rows with a few rows near them](bugs/fit-centers-refuses-dormant-accounts.md) |
| fixed | [`fit-centers` refuses sparse 0/1 features](bugs/fit-centers-refuses-sparse-flags.md) |
| fixed | [Ids are checked only at the start of the first file](bugs/id-column-fails-after-the-job.md) |
| fixed | [An interpolated record after rows of zeros was refused as a sum](bugs/interpolated-row-looks-like-sum.md) |
| fixed | [Later requests of a command failed after 3 s](bugs/later-request-fails-after-3-seconds.md) |
| fixed | [A file of list prices in several currencies was refused as having subtotals](bugs/list-prices-look-like-subtotals.md) |
| fixed | [After the loss of a holder's key, `participate` refused new rows on every night](bugs/lost-key-refuses-every-night.md) |
| fixed | [An export with imputed means was refused as having totals](bugs/mean-imputation-is-refused.md) |
| fixed | [A record with the mean of an upload of sorted parts was refused](bugs/mean-of-sorted-parts-is-refused.md) |
| fixed | [One merchant named `TOTAL` got an export refused](bugs/merchant-name-looks-like-totals.md) |
| fixed | [Records of dependent features with nulls were refused as summary lines](bugs/nulls-hide-dependent-features.md) |
| fixed | [Drifting records with optional ids were refused as means](bugs/optional-ids-look-like-headings.md) |
| fixed | [A job that failed at its cutoff ended `participate` with status 3](bugs/outage-across-cutoff-gives-status-3.md) |
| fixed | [The output directory's lock fails a writer of another user](bugs/output-lock-fails-other-user.md) |
| fixed | [Ordinary pandas frames are refused with misleading messages](bugs/pandas-frames-are-refused.md) |
| fixed | [`participate` does not retry while the workers' disks are full](bugs/participate-ends-on-full-disks.md) |
| fixed | [A deleted job ended `participate` with status 2](bugs/participate-exits-2-after-job-deletion.md) |
| fixed | [One read error made `participate` skip the job that had its rows](bugs/participate-skips-job-after-read-error.md) |
| fixed | [A last record with an id and null markers was refused as a footer](bugs/pending-record-is-refused.md) |
| fixed | [An unrelated file makes an export look like a table](bugs/plain-directory-looks-like-a-table.md) |
| fixed | [A rare merchant in one of hundreds of parts got the export refused](bugs/rare-merchant-in-many-parts.md) |
| fixed | [Four files of one row were refused as having a total](bugs/repeated-record-looks-like-total.md) |
| fixed | [A replacement job refused rows that were uploaded again after their withdrawal](bugs/repeated-rows-count-as-withdrawn.md) |
| fixed | [`replace-worker` suggested deletions, or refused, for a passing reason](bugs/replacement-advice-after-restart.md) |
| fixed | [`replace-worker` failed a running upload whose group had a quorum](bugs/replacement-fails-running-upload.md) |
| fixed | [A coordinator that was cut off from the only spare refused a replacement](bugs/replacement-refused-without-spare-link.md) |
| fixed | [With more than S hosts lost, a restore blocked their replacement](bugs/restore-blocks-replacement-of-lost-hosts.md) |
| fixed | [A restore during an unconfirmed seal dropped a complete upload](bugs/restore-during-seal-drops-upload.md) |
| fixed | [CSV rows whose features all increase were refused as a line of maxima](bugs/running-totals-are-refused-as-maxima.md) |
| fixed | [A single-use stream fails after the job](bugs/single-use-stream-fails-after-the-job.md) |
| fixed | [A download timed out while bytes were arriving](bugs/slow-download-times-out.md) |
| fixed | [One proxy restart failed an upload over a slow link](bugs/slow-upload-fails-after-proxy-restart.md) |
| fixed | [Exports with many small parts were refused at random as having totals](bugs/small-parts-look-like-totals.md) |
| fixed | [A spare with a new key could not rebuild its group](bugs/spare-with-new-key-is-refused.md) |
| fixed | [One failed `stat` ended `participate` with status 2](bugs/stat-error-gives-status-2.md) |
| fixed | [During a loss of the store, an existing job was reported as unknown](bugs/store-loss-reports-unknown-job.md) |
| fixed | [Symbolic link cycles hang the client](bugs/symlink-cycles-hang.md) |
| fixed | [`synthetic verify` reports correct labels as different](bugs/synthetic-verify-misses-buffered-labels.md) |
| fixed | [One unconfirmed job made the list of all jobs unavailable](bugs/unconfirmed-change-blocks-job-list.md) |
| fixed | [Unquoted TSV was refused if a text started with a quote](bugs/unquoted-tsv-is-refused.md) |
| fixed | [An upload by name was refused while its job's creation was unconfirmed](bugs/upload-by-name-during-creation.md) |
| fixed | [A client that had been used still failed after the main thread returned](bugs/used-client-fails-after-main-thread.md) |
| fixed | [`job wait NAME` ignored its timeout and did not poll through an outage](bugs/wait-by-name-ignores-timeout.md) |
| fixed | [`withdraw` missed a lost upload that was being stored again](bugs/withdrawal-misses-restored-upload.md) |
| fixed | [A local `cluster up` fails beside a worker whose certificate expired while it ran](bugs/worker-expires-while-running.md) |
| fixed | [One missing and one wrong staged share got a valid upload refused](bugs/wrong-staged-share-refuses-upload.md) |
| fixed | [A compressed export is refused as damaged](bugs/compressed-export-gets-wrong-cause.md) |
| fixed | [A client that was two changes of the groups behind refused its own consent](bugs/consent-between-shapes-is-refused.md) |
| fixed | [A name in another Unicode form was reported missing](bugs/decomposed-name-is-reported-missing.md) |
| fixed | [A dry run needed the key of etcd's CA](bugs/dry-run-needs-etcd-key.md) |
| fixed | [An earlier cluster's revocations applied to a new one](bugs/earlier-cluster-revokes-new-workers.md) |
| open | [One host's fast clock and one absent worker refuse every upload, hours before the cutoff](bugs/fast-host-clock-refuses-uploads.md) |
| fixed | [A boolean outcome after `fillna(0)` was refused as text](bugs/filled-boolean-outcome-is-refused.md) |
| fixed | [The first etcd host repeated its export after a finished upgrade](bugs/finished-upgrade-repeats-export.md) |
| fixed | [After a year of retained nights, `replace-worker` is always refused](bugs/history-refuses-replacement.md) |
| fixed | [A host that moved and lost a worker left a change that could not continue](bugs/move-with-fewer-workers-cannot-finish.md) |
| fixed | [`participate --name` got no result from a job that had its rows under another name](bugs/other-name-loses-result.md) |
| fixed | [A change of every host's port could not be abandoned](bugs/port-change-cannot-be-abandoned.md) |
| fixed | [A proxy's refusal hid a moved coordinator](bugs/proxy-refusal-hides-moved-coordinator.md) |
| fixed | [`participate` got no result after a replacement job was deleted or cancelled](bugs/removed-replacement-loses-result.md) |
| fixed | [A renewal, a new key or root's first upload locks out the profile's user](bugs/replaced-files-lose-their-permissions.md) |
| fixed | [Retiring a site broke the profiles that named it](bugs/retired-site-breaks-profile.md) |
| fixed | [One command as root locks out the profile's owner](bugs/root-command-locks-out-service-user.md) |
| fixed | [PowerShell's manifest of one file was refused](bugs/single-file-entry-is-refused.md) |
| fixed | [A small previous job of the same name made the next one refuse ordinary uploads](bugs/small-expected-row-count-limits-uploads.md) |
| fixed | [`certificate install` refused a UTF-16 file with an obscure error](bugs/utf16-certificate-is-refused.md) |
| fixed | [A new key replaces a symbolic link, and its certificate does not](bugs/new-key-splits-linked-credentials.md) |
