# The first pass before the cutoff

## Problem

The uplinks limit the time after the cutoff, and are idle for hours before it, once the masks are stored. With known initial centers, the totals
of pass 0 depend only on the rows, and most rows arrive long before the cutoff. Pass 0 is 4.8% of the main job's payload: 32,277 B per row, against
19 passes of 32,286 and a last one of 28,279 (counts without masks, at n = 150).

## Which rows form a batch

| Option | Verdict |
|---|---|
| Cut the job's own batches as the uploads arrive | A withdrawal shifts every later batch, and the sizes of all 21 passes would follow from the arrivals instead of from the lanes and the masks. |
| Treat early results as parts of the job's batches | A part lies within one batch, and the batches are unknown until the seal. |
| Always cut pass 0 by upload | Needs no record. But a job that finished nothing early would lose its large batches and the copies between groups. |
| **Early batches by upload, and the seal adopts the finished ones** | Chosen. Pass 0 has no labels, so it can have its own batches. With nothing adopted, it is unchanged. |

The seal stores the adopted segment ranges. Deriving them from the results would be wrong: after the loss of one, a finished batch of remaining segments would
no longer cover what it should. Storing only their keys would tie a sealed job to the batch planner of its release.

A result's key is a hash of the names of its centers and segments, and those names contain the holder's commitment. So a result is right for any job state that
has these segments, and no rollback or failover needs a rule of its own. The update's check of the row count would also expose a missing or a repeated batch.

## Withdrawals

No batch has rows of two uploads, so a withdrawal voids only its own results. A coordinator deletes them on the condition of the job's revision, and then their totals.
Totals without a result cannot be attributed to an upload. In an unsealed job they are deleted after 60 s, which at worst repeats a batch.

## When it runs

- It uses no stored masks. Preparing a mask and using it sends more than a direct conversion, and the masks of pass 0 serve late uploads and retries.
- It precedes preparations. For 32 kB per row it saves a whole pass, while a preparation saves less than a pass for 22 to 35 kB.
- A job without a cutoff is usually sealed right after its uploads. Its speculative batches would delay the validations, and then be cancelled.
- The threshold of 100,000 scores is that of the default masks. At n = 150 such a batch sends 348 kB per row, one of 100,000 rows 58 kB, and one of 7.5 million 32 kB.

## Why a warm start gains nothing

The plan was to include a warm start whose centers do not depend on the new rows. **No such start can be recognized.** With a trusted fallback, `C_0` differs from
the copied centers only where one is reseeded. But which centers are empty, and whether any is, must stay secret from the workers.

| Option | Verdict |
|---|---|
| Speculate, and open whether anything was reseeded | Reveals a fact about the clusters, and so does the time that the job then takes. |
| Store each row's minimum, and compare it with the four candidates after the seal | A row's nearest center may be the replaced one, so the candidates must be fixed before the sample is known. That changes the reseeding, needs new masks, and by formula gains only 3.7%. |
| Run pass 0 on the copied centers, and let the reseeded ones take effect in the first update | The full 4.8% without a new protocol step. But the job would no longer be Lloyd from one set of initial centers, a reseeded center would lose an iteration, and labels under it would be delivered. Not built. |
| Reseed at the end of the source job, from its rows | Keeps plain Lloyd. A new pattern would get its center a night later, and every job would pay for a reseeding. Not built. |
| Take the reseeding's sample from the uploads that have arrived by some time | Keeps plain Lloyd. But the result would depend on the order and the time of the uploads, so no holder could reproduce it from the rows, and a withdrawal would void the pass. |

So a nightly chain gains only if it starts from the previous download, as a file. Every option that gains the 4.8% changes the result or reveals something.
The main job does not need it: the model [predicts](standby.md) 3.2 h for all 21 passes, and at most 3.9 h with a site down and long pauses.

## Gain

`python -m experiments.speculation` alternates jobs with and without a cutoff on 10 real workers: 12,000 rows, 8 features, k = 64, 20 iterations and no masks.
The workers sent 4,444 MB after the seal without speculation, and 4,250 MB with it, which is 4.4% less. The updates are a larger part of this job than of the main one.
The times, of 61 s and more on three shared cores, varied by more than that. For the main job, 4.8% is a prediction, and about 10 minutes of 3.5 hours.

## Evidence

`tests/simulation/test_speculation.py` scripts withdrawals, a replacement, a failover, rollbacks, lost totals, parts and two groups, and runs random schedules.
On real processes with two engines per worker, four nights with pauses, restarts and a withdrawal gave the reference's centers.
The soak's `interrupt_speculation` kills and pauses processes during these batches. Its first two seeds passed the history checker, with 5 jobs.

One of the first random schedules failed: it expected the state `paused` during a speculative batch. An open job never reports that, so those schedules now start their outage after the seal.
