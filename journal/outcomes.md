# Outcomes and their noisy statistics

## Problem

Shared centers did not tell a bank which clusters are fraud: in a simulated week, the smallest bank's recall on night 3 was 0.74 with and without them, and 1.00 with each cluster's
pooled rate. Exact counts would reveal one customer's flag through the difference of two nights, so they need noise that no T workers know, and only one draw per job.

## Where the noise comes from

| Option | Verdict |
|---|---|
| A library's sampler, such as OpenDP's | It samples in the clear, in one process. Whoever runs it knows the noise. The tests compare with `scipy.stats.dlaplace` instead. |
| Each worker or holder adds a part | The parts of T colluders or of absent parties must be spare, so the total is larger, and a holder's part needs its own range check. Not built. |
| The administrator's client shares the noise or a key | An administrator who is also a holder subtracts it. |
| Fresh shared bits in the attempt, and the commit selects one draw | A commit that reached few workers can be lost with the store, and T + 1 shares decode a value that is the same in all slots. Recovery also assumes that all commits of one seal name the same values, and the second computation at E = 0 needs a function of stored objects. An earlier attempt at this feature, whose code is lost, failed the corruption test at E = 0. |
| A key that the workers draw, named in the job's record | The record must be confirmed before any use, which adds a state to the recovery. Not built. |
| **A key that the uploads contribute, and a cipher** | Chosen. No record, task selection or recovery rule changes, every result can be compared bit for bit with a plain reference, and a holder's privacy depends only on its own generator. It costs one column of the rows. |

Dead ends for that column: the sharing's own randomness is no key, because T shares and the public weights determine it. Key bits could be validated like outcomes, without a conversion, but a
one-row upload in a group with one slot has only four positions. Uniform field elements have no exact conversion to binary, so two attempts could differ in the key's last bit.

The key words first had their own conversion in the validation, with its own 33-bit adders. They now join the conversion of the subset sums, which is at least 33 bits wide.

One 64-bit block per bit of a geometric value is twice what 32 bits would cost. With 32, `delta` would be about 1e-8, which is more than one over the main job's row count.

## Sizes

The first guess was that noise suffices. It does not: the shift of an exact center gives the direction of an added row, and any size within 10% gives its length.
`python -m experiments.size_leaks --row-counts 3000 30000 --seeds 0 1 2`, of 300 added rows, by the existing estimator, a central size, and a typical distance:

| Data | Rows | None | Noisy | Powers of 2 | **Powers of 4** | Powers of 16 |
|---|--:|--:|--:|--:|--:|--:|
| Heavy-tailed | 3,000 | 0, 17, 15 | 95, 165, 96 | 0, 41, 21 | 0, 32, 16 | 0, 27, 15 |
| | 30,000 | 0, 0, 0 | 2, 2, 2 | 0, 0, 1 | 0, 0, 1 | 0, 0, 1 |
| Amounts and flags | 3,000 | 295, 36, 137 | 288, 277, 197 | 295, 44, 144 | 295, 22, 141 | 295, 87, 138 |
| | 30,000 | 206, 26, 111 | 223, 225, 221 | 206, 33, 123 | 206, 48, 115 | 206, 1, 115 |

Powers of 16 gain little more, and leave a cluster of 255 rows a rate in steps of 1/16. Three further leaks were found by reading, and shaped the rule:

- Two noisy counts give the size, so the workers divide, and release only the rate.
- A fine rate of a clean cluster is a small integer over the size. The rate keeps only the bits that the rounded size resolves.
- The sizes add up to the public row count, so fine sizes of the large clusters give that of one small cluster. Large sizes are rounded to multiples of `2**precision_bits`.

Withholding the statistics of small clusters was rejected: fraud clusters are the small ones. The rounding and the noise together changed no average precision of
`experiments/pooled_rates.py` by more than 0.01.

The experiment also shows how weak the existing rule is across nights: with 0/1 features, the schema alone selects the size, and 295 of 300 rows are recovered without any statistics.

## Wrong factors without surplus answers

The corruption campaign first failed at E = 0, on "no wrong factor". One flipped message each, in every 17th lockstep message, showed the same in the existing tasks: 5 of 90 in a pass, 5 of 63 in an update,
and 12 of 99 in a validation. A worker recovers its stripes from exactly Q kings, so a wrong answer is a wrong share, and the check polynomials are tested only at the task's end.

| Option | Verdict |
|---|---|
| A checksum on each king's answer | It misses a wrong pad, and an error before the checksum. |
| One stripe fewer, which gives the receivers a surplus answer | No further hop, but a group of 4 has two stripes, so the traffic doubles. Not built. |
| **Check each reshared result, and the zero test's secret factors, like a stored sharing** | One more hop per reshare. The last pass and the statistics use it. No wrong factor remained in every 4th lockstep message of both. |

`RecomputingProgram(verifies_factors=True)` would close the same gap in the other tasks, at up to half again their lockstep hops. That is not done.

The same run showed that a wrong deal can falsify a single attempt's verdict on a valid upload at E = 0, with and without outcomes. The coordinator already requires a second attempt for that reason.
`test_wrong_message_in_any_stage_gives_no_wrong_output[validate]` counts such a verdict as wrong, and passes only because its seed draws none. The test of outcomes therefore injects into the validation's new stage only.

## Time

docs/outcomes.md has the measurement: the last pass gains 1.1 s and the statistics take 1.0 s, of 155 s. No run had stored masks, which shorten the passes but not the statistics, or more than 30 workers.
Predicted from the programs for the main job, a batch of the last pass sends 1,381 MB per worker instead of 1,215, which is 0.6% of the night's bytes. The statistics have 431 hops and 2.7 MB, against an update's 353 and 2.0.

If that matters, the conversion and the cipher, about half of the hops, need only the key, so they could run beside an earlier pass. That needs a further stored object, and was not built.

## Fault schedules

136 simulated schedules with outcomes, in which 443 faults started during the statistics, compared every download with the plain reference under the key that the shares decode to. One exceeded the
simulator's limit of 60 CPU seconds, and passed in 68 without it. The schedules with stored masks come close to that limit with outcomes, so the tests use a directed history for masks instead.

## Adding clusters to a warm start

Padding the source with empty centers fails twice: only four are reseeded per job, and a padded center can attract sampled rows. The added clusters are public, so they take the first rounds
without any selection, and the rounds for empty centers follow. The sample shrinks to 512 rows at 1,024 clusters, so one job adds at most half as many clusters as that limit has rows.

## Matching two nights

Indexes agree only within a chain of warm starts, and a reseeded index means another cluster. `report --previous` therefore matches centers that are each other's nearest, and uses indexes only for withheld centers.
