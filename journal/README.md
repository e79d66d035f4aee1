# Journal

Each file records one design decision: the problem, the options with their figures, and what failed. It describes the code of its time.
`docs/` describes the current product.

## Protocol

- [alternatives.md](alternatives.md): What simpler designs would save, and what they would reveal
- [fixed-point-encoding.md](fixed-point-encoding.md): How rows and centers become integers
- [distance-computation.md](distance-computation.md): Scores that order the centers as exact distances do
- [degree-reduction.md](degree-reduction.md): Resharing products without waiting for every worker
- [nearest-center-selection.md](nearest-center-selection.md): Finding the lowest score on shares
- [tournament.md](tournament.md): Gates against depth in the tournament
- [arithmetic-tournament.md](arithmetic-tournament.md): A tournament whose minima stay in F_p, and its leader masks
- [triple-products.md](triple-products.md): Cluster sums without a full one-hot vector
- [conversion-code.md](conversion-code.md): A code with fewer additions for the conversion to binary
- [rotation-code.md](rotation-code.md): A conversion code whose coefficients are rotations
- [narrow-scores.md](narrow-scores.md): Taking the scores' width from each feature's bounds
- [standby.md](standby.md): Sending to little more than a quorum, packed frames, and the fault threshold for a site's outage
- [full-uplinks.md](full-uplinks.md): Why capped uplinks idle, and what overlapping batches gain
- [fewer-bytes.md](fewer-bytes.md): The bytes of leader masks by step, three savings, and the rejected ones
- [next-job-masks.md](next-job-masks.md): Preparing a recurring job's masks before it is created
- [speculation.md](speculation.md): Running the first pass before the cutoff, and why a warm start cannot
- [stored-masks.md](stored-masks.md): Running the conversions' adders before the cutoff
- [mask-availability.md](mask-availability.md): Keeping masks through a site's outage, and preparing them by default
- [slices.md](slices.md): Passes as independent slices: design, measurements and what failed
- [full-size-slices.md](full-size-slices.md): Slices with 600 million rows on 300 machines, against the targets
- [full-size-table.md](full-size-table.md): Where the time goes with 600 million rows on 300 machines, and with 150 workers at eight sites
- [full-size-repeat.md](full-size-repeat.md): Release 0.5.0 with 600 million rows on 300 machines, and on 20 machines with eight cores
- [release-0-6-costs.md](release-0-6-costs.md): What the fixes of release 0.6.0 cost together, against 0.5.0
- [earlier-performance.md](earlier-performance.md): The measured figures of releases 0.1.0 to 0.4.0
- [scaling-with-slices.md](scaling-with-slices.md): Four groups on 664 machines against one, beside plain TCP
- [direct-conversion.md](direct-conversion.md): Converting the scores of slices that have no stored masks
- [slice-scheduling.md](slice-scheduling.md): A queueing model of slices, and the rules for leaders, batch starts and takeovers
- [slices-on-one-machine.md](slices-on-one-machine.md): The CPU time of slices on one machine, against both releases
- [leader-work.md](leader-work.md): A leader's step, the dealing of pads, and reading a batch's objects
- [follower-work.md](follower-work.md): A follower's gates, pads and seeds
- [follower-steps.md](follower-steps.md): Fewer and cheaper steps of a slice, and the release of free memory
- [update-slice.md](update-slice.md): The update's division as one slice of packed values
- [program-model.md](program-model.md): Declaring each operation once, on typed sharings
- [program-model-review.md](program-model-review.md): A second model's review of the program model

## Initial and released centers

- [k-means-plus-plus.md](k-means-plus-plus.md): Greedy k-means++ on a shared sample
- [few-kings.md](few-kings.md): Fewer kings, and so fewer frames, for the small reshares of the start and of validations
- [shared-hops.md](shared-hops.md): Independent reshares in the same hops, and shallower rounds, tournaments and perturbations
- [start-latency.md](start-latency.md): Masks that halve the hops of k-means++ and of a warm start
- [warm-start.md](warm-start.md): Starting from another job's centers
- [reseeding.md](reseeding.md): Replacing a warm start's empty centers on shares
- [perturbed-start.md](perturbed-start.md): Initial centers that determine no row
- [widened-cells.md](widened-cells.md): Cells that hide discrete features
- [shrunk-seed-points.md](shrunk-seed-points.md): Seed points that are alone in the sample, and small clusters
- [grid-rounding.md](grid-rounding.md): Cell means on a grid: a failed attempt
- [fallback-centers.md](fallback-centers.md): Warm starts that never use a withheld center
- [release-rule.md](release-rule.md): Which centers holders may download
- [release-history.md](release-history.md): How a chain finds the centers that one or two rows have moved
- [release-margin.md](release-margin.md): The size from which a center needs no further test
- [withheld-centers-in-clients.md](withheld-centers-in-clients.md): Verifying a result whose centers are partly withheld
- [withheld-initial-centers.md](withheld-initial-centers.md): Initial centers that must not be a record

## Checks and validation

- [answer-checks.md](answer-checks.md): Checking every element of every answer
- [linear-checksums.md](linear-checksums.md): Checking a repair from D + 1 shares
- [checks-without-surplus.md](checks-without-surplus.md): Checking products and repairs in groups without surplus answers
- [download-checks.md](download-checks.md): How many shares a client decodes and checks
- [fault-location.md](fault-location.md): Finding a faulty worker without excluding a healthy one
- [upload-validation.md](upload-validation.md): Validation in the service, limits per holder, and lost shares
- [range-check.md](range-check.md): Checking on shares that uploaded values are in range
- [upload-commitment.md](upload-commitment.md): Preventing a change of rows after the cutoff
- [upload-cutoff.md](upload-cutoff.md): Which uploads the cutoff includes when their commits are late
- [lease-witnesses.md](lease-witnesses.md): Keeping a lease while full uplinks delay its renewals
- [checks-cost.md](checks-cost.md): What the checks and the validation cost
- [cost-of-fixes.md](cost-of-fixes.md): What the fixes in 0.4.0 cost, with and without surplus answers
- [client-trust.md](client-trust.md): What a client accepts from the network

## Speed

- [baseline.md](baseline.md): The plain protocol, against which speed is measured
- [speed-levers.md](speed-levers.md): Speed changes, measured one at a time
- [final-against-baseline.md](final-against-baseline.md): Their total gain over the baseline
- [release-0-5-against-baselines.md](release-0-5-against-baselines.md): Release 0.5.0 against 0.4.0 and the baseline
- [pass-steps.md](pass-steps.md): Three reductions of a pass's traffic
- [field-kernels.md](field-kernels.md): Matrix products over both fields
- [avx2-kernels.md](avx2-kernels.md): Fewer vector operations on processors without AVX-512
- [local-work.md](local-work.md): One worker's computation and memory in a batch
- [memory.md](memory.md): Page faults and the batch size
- [memory-admission.md](memory-admission.md): Admitting attempts by their predicted bytes
- [early-batches.md](early-batches.md): Starting batches before their centers exist
- [admission.md](admission.md): How many batches run at once, and how large they are
- [stragglers.md](stragglers.md): What a paused worker needs in order to catch up
- [catching-up.md](catching-up.md): The stall after each rotation of paused workers
- [group-balance.md](group-balance.md): Copying batches to the faster group
- [coordinator-load.md](coordinator-load.md): The coordinators' CPU time and limits, with fast workers and with 1,000
- [small-jobs.md](small-jobs.md): Idle waits and start-up in small jobs
- [separate-machines.md](separate-machines.md): The assignment pass on separate machines
- [cost-model.md](cost-model.md): How `plan` predicts a job's cost
- [engines.md](engines.md): Running attempts in several processes of one worker

## Network

- [transport.md](transport.md): The first transport, with TLS on memory BIOs
- [native-transport.md](native-transport.md): Moving large hops to native I/O threads
- [pass-tails.md](pass-tails.md): Idle links at the end of a pass, and earlier takeovers
- [cycles-per-byte.md](cycles-per-byte.md): A worker's CPU time per byte, the wheel, and hops without a copy
- [slice-frames.md](slice-frames.md): The cost of moving slices' frames
- [tls-key-limit.md](tls-key-limit.md): Replacing connections before the AES-GCM key limit
- [proxy.md](proxy.md): Clients that connect through `HTTPS_PROXY`
- [sites.md](sites.md): Sites, their emulation, NAT and IPv6
- [repair-by-site.md](repair-by-site.md): Repairs that returning workers share, within a part of the uplinks
- [site-rates.md](site-rates.md): The rate behind full uplinks, with a slow or lost site, and the default fault threshold
- [site-status.md](site-status.md): Lateness and failing links by site, the finish estimate, and a trial of `cluster check`

## Operation

- [request-order.md](request-order.md): Keeping a delayed copy of a request from undoing a later one
- [metadata-store.md](metadata-store.md): Conditional transactions whose responses may be lost
- [store-round-trips.md](store-round-trips.md): Linearizable reads in one round trip, and a view from one snapshot
- [record-confirmation.md](record-confirmation.md): What a response may confirm, and which record wins in a recovery
- [replacement-quorums.md](replacement-quorums.md): Replacements that the replaced workers know nothing of
- [recovery-evidence.md](recovery-evidence.md): Which reports prove which records
- [recovery-machine.md](recovery-machine.md): Recovery as a state machine
- [metadata-restore.md](metadata-restore.md): Recovering from a loss of the metadata
- [stored-configuration.md](stored-configuration.md): Refusing a start whose parameters contradict the stored shares
- [etcd-recovery.md](etcd-recovery.md): Two lost etcd members of five, and releases without TLS 1.3
- [etcd-api-only.md](etcd-api-only.md): Recovery of etcd members without access to etcd's files
- [agreed-time.md](agreed-time.md): No single clock decides a seal or a deletion
- [faulty-disks.md](faulty-disks.md): Workers that send heartbeats but cannot do their work
- [operations.md](operations.md): Keys, revocation and monitoring
- [audit-log.md](audit-log.md): Recording who did what
- [audit-copies.md](audit-copies.md): Making an audit entry as durable as its action
- [missed-cutoff.md](missed-cutoff.md): A missed cutoff, unique names and alerts
- [holder-minimums.md](holder-minimums.md): Minimum holder counts, and a holder's own minimums
- [job-names.md](job-names.md): Which job a name refers to

## Holders

- [upload.md](upload.md): The pipeline that encodes and sends rows
- [withdrawal.md](withdrawal.md): Withdrawing or replacing an upload
- [participate.md](participate.md): One command for a holder's night
- [output-directories.md](output-directories.md): Replacing a result's files as a whole
- [table-readers.md](table-readers.md): Reading CSV and Parquet quickly
- [input-validation.md](input-validation.md): Inputs that changed the rows silently
- [export-manifests.md](export-manifests.md): Record counts that prove that an input is complete
- [csv-format.md](csv-format.md): Decimal separators and lines of totals in CSV
- [csv-summary-lines.md](csv-summary-lines.md): Telling summary lines from records by the probability of their values
- [ambiguous-inputs.md](ambiguous-inputs.md): Which wrong exports have the bytes of valid ones, and what decides each.
- [feature-transforms.md](feature-transforms.md): One scaling of the features for all holders
- [holder-report.md](holder-report.md): A holder's view of the result's quality
- [fraud-scores.md](fraud-scores.md): Which score finds which kind of fraud
- [center-estimates.md](center-estimates.md): Scoring rows beside a withheld center

## Testing

- [first-use.md](first-use.md): Release 0.5.0 from its wheel and its guides: the faults found, and the time of each command
- [open-leads.md](open-leads.md): Suspected bugs that are neither reproduced nor refuted
- [bugs.md](bugs.md): Every bug that release 0.4.0 addressed, with its state
- [promise-review.md](promise-review.md): Promises and fault tests of releases 0.4.0 and 0.5.0, each compared with its predecessor
- [reference.md](reference.md): The centralized Lloyd that every result must equal
- [privacy-audit.md](privacy-audit.md): Testing for leaks that change no result
- [privacy-audit-of-slices.md](privacy-audit-of-slices.md): The privacy audit of slices
- [simulation.md](simulation.md): Deterministic simulation of the cluster
- [fault-testing.md](fault-testing.md): Fault injection into real processes
- [separate-machine-faults.md](separate-machine-faults.md): Faults that need separate machines
- [mixed-faults.md](mixed-faults.md): The guarantees under mixed faults
- [corruption-testing.md](corruption-testing.md): Testing the checks against corruption
- [slice-corruption.md](slice-corruption.md): Slices under faulty memory and CPUs
- [slice-histories.md](slice-histories.md): Checking slices with recorded histories
- [final-check.md](final-check.md): Checking the guarantees again after the speed changes
- [recovery-histories.md](recovery-histories.md): An independent model of the seeding, and histories after the changes to recovery and the audit log
- [site-histories.md](site-histories.md): Independent histories with sites, engines, leader masks, outcomes and reconfigurations
- [release-0-5-histories.md](release-0-5-histories.md): Independent histories of release 0.5.0, with several engines and with reconfigurations on sites with etcd
- [operator-check-of-recovery.md](operator-check-of-recovery.md): An operator's check of the audit log, etcd, replacements and the stored configuration
- [reproduction-scripts.md](reproduction-scripts.md): The original reproduction scripts on 0.4.0, and their adapted copies
- [upgrade-test.md](upgrade-test.md): Opening an archive that an earlier release wrote
- [upgrade-checks.md](upgrade-checks.md): Real upgrades with edited groups, absent workers and stale etcd members, and of whole clusters from every release
- [test-scheduling.md](test-scheduling.md): The wall time of the test suite
- [reconfiguration.md](reconfiguration.md): Signed configurations instead of a consensus on them, the three steps of a change of the groups, and consent.
- [result-transfer.md](result-transfer.md): Resharing retained results to groups with other sizes and thresholds, and the record that names them
- [outcomes.md](outcomes.md): Outcomes and their noisy statistics: a key from the uploads, rounded sizes, and wrong factors without surplus answers
