# The cost of a slice's steps

## Problem

[At full size](full-size-table.md) a row cost 213 core-µs with stored masks, of which about 150 did not depend on the size of the frames. The target needs about 140 in all.

## Counts

One worker's batch of 18.75 million rows with stored masks had 96 slices of 114 steps, 2.5 GB in 28,000 frames each way, and 3.8 million Python calls without the transport.

| Cause, in `benchmarks/loopback_worker.py masks` on a busy AMD EPYC with GFNI | Share | Depends on |
|---|--:|---|
| The transport's native code, TLS and the kernel | 37% | Mostly bytes |
| Field kernels, seeds and checksums | 33% | Bytes |
| The interpreter and numpy | 25% | Steps |

A Python call took about 0.8 µs there, and 0.3 in a loop. My explanation, without hardware counters, is that a step moves about 1 MB, which evicts the interpreter from the L2 cache.

## Method

Timings on separate cores of these virtual machines vary by more than any of the changes. So two versions ran at the same time on one core, beside other load on the other cores.
The benchmark had sent all replies of a step together. It now sends each within its step, as a real follower did, which raised its CPU time by about 9% in one run.
So its figures are not comparable with earlier ones. It also leads one of the 96 slices, where the mean worker leads 0.64.

## Changes

| Change | Its own gain in CPU time per row | Other effects |
|---|---|---|
| Matches of up to four winners in the tournament | 1.0 and 3.0% without masks; 1.6 and 2.7% with them | 16 fewer steps per slice, and 261 more gates: 2% more bytes with masks |
| A turn has 16 steps instead of 8, and its replies follow them | 2.4 and 6.6% | A reply waits for up to 15 further steps, and only if those are ready |
| A leader's step runs on the event loop | None with one batch per engine. With two, 4.7% on one core and 10% on two, in single runs on separate cores. | The steps of a run take 1.2 s instead of 3.0 to 4.1 |
| A whole chunk per `recv`, also when 64 connections are ready | 1.2 to 5.4%; median 2.0 of six | A poll can read 16 MiB instead of 4 |
| Native additions of pads and comparisons of the wires' checksums, and fewer calls | -0.7 to 3.5%; median 1.8 of six | |
| An engine polls on a timer while frames arrive | Not measured. Adding the reader again had 1.2% of a profile with one frame per ms. | |

| All changes, core-ns per row | Before | After | Gain |
|---|---|---|---|
| With masks | 894; 933 | 821; 814 | 8; 13% |
| Their preparation | 983; 1,013 | 916; 921 | 7; 9% |
| Without masks | 1,697; 1,159; 1,632 | 1,534; 1,017; 1,445 | 10; 12; 11% |

48 real workers with 200,000 rows ran both versions at the same time on 8 cores, and were verified: 789 core-µs per row-pass against 911. That pair includes the other changes of that day.

**An otherwise idle machine without GFNI did not confirm the gain.** Seven variants ran side by side on 28 cores, four times each, in two rounds. All changes together gave a mean of 950 core-ns per row (835 to 1,071),
against 977 (958 to 1,019). Without the native helpers it was 1,017, without the longer turns 996, with the shorter reads 958, with the old tournament 923, and with the leader's thread 918. Their standard errors are about 30.
A slower version may have run its last phase after others had ended, which would favor it. A third round exceeded its timeout. So the gain on a full machine is not established.

### The tournament

| Price, gates per level | 8 | 16 | 32 | 64 | 128 | 256 |
|---|--:|--:|--:|--:|--:|--:|
| Gates with masks; depth, before | | 6,577; 100 | 6,677; 96 | 6,885; 92 | 6,885; 92 | 7,269; 90 |
| Now | 6,560; 96 | 6,648; 90 | 6,648; 90 | 7,146; 76 | 7,397; 74 | 7,397; 74 |

The main job's slices have a price of 32 or 64. In the loopback benchmark the further bytes cancel half of the gain. With the full-size run's cost per frame, 16 steps are worth about four times those bytes, which is a prediction.
A job that only its links limit loses up to 2%.

### The leader's thread

A leader's step releases the GIL for each of 30 seeds, and for many numpy calls. Beside a busy event loop, each release cost it up to one switch interval. With two batches in an engine, 1.4 to 1.5 s of CPU time took 3.0 to 4.1 s.
A benchmark with one batch hides this, because its event loop is idle during that step. A switch interval of 0.3 ms gave 2.9 to 3.9 s, and more CPU time. On the event loop, the step delays the engine's other runs for its own duration,
which `MAXIMUM_HOP_BYTES` bounds. The effect on a pass of 150 machines is not measured.

The first version kept a step's replies until the next quorum, which was 50 MiB per run. The benchmark's peak showed it.

## The memory budget

The fullest worker was 1% over its budget. After a release, a process waited until the worker had grown by 10% of the budget, or for 10 s. That threshold could exceed the budget, for two reasons.
It did not shrink near the budget. And it was counted from a sum that still had the other processes' sizes from before their own releases.
It is now halfway between the budget and the lowest sum since the release, and at least 2% above that sum. **That this caused the excess is inferred from the code**; no run at that size was repeated.
Live data and the growth within one poll can still exceed a budget. More frequent releases near the budget also cost page faults.

## What failed, or was not built

| Idea | Result |
|---|---|
| A Python build with profile-guided optimization | 999 core-ns per row against 991. I had expected 6%. It suggests that fewer instructions, as from compiling these modules, would gain little. |
| Each phase of a turn for all its runs: pads, then gates, then replies | 0.7%, in one run |
| 32 steps per turn | 4% against 8. Not adopted: 32 first steps would block an event loop for about 0.3 s, and longer without IFMA. |
| Huge pages for the whole heap and Python's objects; copies without `rep movsb` | 920 and 938 against 923 |
| One frame per ms, as a model of an idle engine | It gave the full-size profile: 37% interpreter, 22% kernel and 20% field kernels. But the benchmark's own timer and sends were an unknown part of that, so it was removed. |
| One kernel call for several runs | Real runs are at different steps. |
| Several runs' frames per write | A lane has about one run per leader, so a connection has nothing to join. |
| Joining the last rounds of several slices | An estimated 10%, for a barrier and a second set of leaders |
| Other tiles or alignment for the triple products | They take within 10% of the matrix kernel's time per multiplication, aligned or not. |

`benchmarks/profile_summary.py` had dropped one of two static functions with the same name. Earlier profiles may lack up to 4% of the samples, those of `run_gates`.
