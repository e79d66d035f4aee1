# The original reproduction scripts on release 0.4.0

All 117 cases ran once on 198affe, at load averages of 100 to 230 on 32 cores. 109 passed unchanged. Controls were not run.

| Script | Result | Reason | Further run on 198affe |
|---|---|---|---|
| `privacy/repeated_row_released_as_center` | Bug | It is [given up](bugs/repeated-row-released-as-center.md). | None |
| `limits/job_record_limit_ends_coordinator` | Timeout | After 1,200 s it was still uploading. | Passes unchanged in 1,161 s |
| `limits/large_seal_closes_worker_links` | Timeout | The same | Passes unchanged in 1,235 s |
| `exactness/seeding_frame_limit` | Bug | The job succeeded, but the script's own k-means++ has no perturbation. | Its copy passes. |
| `exactness/seeding_pack_memory` | Set-up failed | The same | Its copy exceeded the script's 300 s once, and passed at a lower load. |
| `durability/returned_disk_ignored` | Set-up failed | The job no longer fails with 3 of 6 shares. | Its copy passes. |
| `known/complete_upload_expires` | Set-up failed | A seal without a quorum is no longer confirmed. | Its copy passes. |
| `durability/cancelled_result_never_repaired` | Set-up failed | None of 152 cancellations omitted a batch, which was the bug's first step. | Its copy passes. |

## Adapted copies

They were written by a model-run review that wrote none of the fixes. No copy changes its verdict. They had no second review.

| Script | Change of the set-up | On 94723cb |
|---|---|---|
| `returned_disk_ignored` | Removes 4 volumes instead of 3. | Bug |
| `complete_upload_expires` | Accepts an unknown outcome of the seal, and then requires a closed job whose upload is still validating. | Bug |
| `cancelled_result_never_repaired` | Pauses the workers for a few milliseconds, so that the cancellation meets the batch's result. Without an omitted batch in 240 s and 150 cancellations, it takes one whose labels are stored but not committed. | Bug, at the second cancellation |
| `seeding_frame_limit`, `seeding_pack_memory` | The expected centers come from a new implementation of seeding version 2. | Not run: it has version 1 |

On 198affe, the third copy's 163 cancellations came before the result 78 times, between it and the commit 19 times, and later 66 times. None omitted a batch.
A first copy timed the cancellation from the preceding update. It passed on 94723cb too, and was discarded.

## The seeding from its document

That implementation was written from `docs/protocol.md` alone, and compared with the product's reference as a black box. It agreed at the first attempt.

| Comparison | Commit | Differences |
|---|---|--:|
| 400 random jobs, each with k-means++ and two warm starts | 198affe | 0 |
| 400 chains of 4 jobs through the `reference` command, 633 of them with a new holder | After the change to large clusters | 0 |
| 300 such chains | With the final condition `V count < 2 A` | 0 |

The document sufficed. Five points were ambiguous, such as the "three leading ones" of `root(x)`, and were reworded.
More than 128 equally long uploads were not compared.
