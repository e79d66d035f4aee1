# Slices under faulty memory and CPUs

Written and run by a model that did not write the slices. `corruption-testing.md` has the tracer, and `fault-location.md` the retry policy.

## Problem

Slices remove two kinds of redundancy. No receiver can check a leader's dealing against another's, and only one leader sees a wrong
reply. The first could give wrong results or wrong factors. The second could keep the coordinator from finding a faulty worker.

## Method

The campaign has new roles (leader, anchor and receiver of an epoch, loader, three parts of a follower), and new tasks (preparations, and passes with
stored and compact masks). A batch has two slices, and its largest exchanges take several hops. Other leaders take over from one that fails a check.

- **Waiting runs.** One role corrupts any array of any suspended run between two frames, where real memory spends most of its time.
- **Wrong factors.** `tests/corruption/factors.py` records the operands of each product at the time of the multiplication. Those of all followers
  that reply must lie on one polynomial. A comparison with a run without faults does not work: after a failure the seeded positions differ.
- **Masks** are random, so a preparation is right if its masks convert zeros to zeros in both directions.
- **A refused valid upload** now counts as a wrong outcome.

## Holes found

A first campaign of 1,600 errors gave no wrong stored output, one refused upload, and 39 wrong factors. Some of the 39 were false: two runs of
a slice send the same opening, and the monitor confused them.

| Hole | Evidence | Fix |
|---|---|---|
| A word of p or above in one answer of the degree check made all workers refuse a valid upload. Also in 0.2.0. | 4 of 10 random words with AVX-512, none with the other kernels | Error location excludes such shares first |
| A zeroed frame of a leader matched its linear digest | 4 of 640 errors | The leader sends the digest plus 1 |
| A dealt share was unguarded from its digest to its checksum, with several hops for whole round trips | The most frequent case | A second comparison, and checksums of waiting shares |
| An error in a cached circuit selected other wires. Also in 0.2.0. | 2 of 1,600 | A checksum per layer |
| Both runs of `encode_public` read the same slots and the same cached matrix. Also in 0.2.0. | 2 of 4,800 | A checksum and a parity check |
| With E = 0 a leader failed on the first further reply, which cannot locate the wrong one | Located in 40 attempts at n = 10, S = 3: 28 in lockstep, 6 in slices | It waits for the second, except in the last two steps: 33 |

With E = 0 and nobody down, 80 of 80 flipped replies failed a check at n = 4, half of them under long delays.

## The large campaign

`python -m tests.corruption.campaign --injections 120`, with all fixes but that of `encode_public`, and then 720 errors with
`--injections 90 --kinds prepare "stored-mask assign" --roles "epoch anchor" "epoch receiver" loader`. The groups were (n, T, S, E) = (8, 1, 1, 2)
and (13, 2, 2, 2), each with no worker and with S down. **No outcome was wrong in 5,520 injections, of which 3,600 were in tasks with slices.**
No attempt stalled without a failure.

| Role | Injections | Harmless | Wrong factor | First report: faulty worker | Nobody | Another |
|---|--:|--:|--:|--:|--:|--:|
| Leader | 295 | 71 | 0 | 186 | 10 | 26 |
| Anchor of an epoch | 276 | 70 | 0 | 198 | 0 | 0 |
| Receiver of an epoch | 276 | 111 | 0 | 117 | 14 | 33 |
| Loader | 276 | 39 | 0 | 230 | 7 | 0 |
| Follower, receiving | 283 | 115 | 0 | 85 | 0 | 83 |
| Follower, computing | 320 | 76 | 6 | 234 | 5 | 1 |
| Follower, replying | 241 | 99 | 0 | 129 | 11 | 2 |
| Waiting run | 238 | 209 | 0 | 17 | 2 | 2 |
| Gates | 116 | 38 | 0 | 55 | 0 | 0 |
| Message | 876 | 156 | 0 | 546 | 56 | 118 |
| Roles of the lockstep runtime | 2,323 | 835 | 6 | 1,242 | 101 | 133 |

**Twelve errors still gave a reply from a wrong factor.** Two were in `encode_public`. The others fall between the making of a value and its checksum,
within one call, which the threat model counts towards T:

- Six hit the joined copy of an exchange's hops. A second join would detect them, for another copy of the largest arrays. I did not build it. A later section
  closes this hole without a copy.
- Four hit a lockstep decoding. By reading, only that of the centers' norms became an unchecked factor. The next section adds its check.

The tests permit a wrong factor only in the roles that decode or copy.

## After the optimizations

Leaders now check themselves on digests, and pads are combined ahead for several leaders. A review and the tests found three more holes.

| Hole | Evidence | Fix |
|---|---|---|
| A zeroed line of a pad that waited for its run sent a product's shares without a pad | Reading, then a planted bug | A digest per waiting pad |
| A changed index of a leader's skipped set zeroed a part of its pad | Reading, then `tests/slices/test_pads.py` | It is part of the weights' checksum |
| A flipped bit in a Lagrange table, in the reshare of the centers' norms, gave a wrong factor | One injection of `test_campaign.py` | The norms are checked like a result, for one more hop per batch |

Each line is `--injections 45` on the six kinds of task with slices, in both groups, with no worker and with S down.

| Code | Seed | Injections | Harmless | Stopped by a check or an exception | Wrong or stalled | Wrong factor |
|---|--:|--:|--:|--:|--:|--:|
| Without the check of the norms | 2 | 1,080 | 391 | 689 | 0 | 2 |
| With all fixes | 3 | 1,080 | 387 | 693 | 0 | 3 |

One wrong factor of the first line hit a lockstep decoding. The other four fell between the making of an operation's output and its checksum.

The tracer had a fault of its own. It flipped a `bytes` of length 1, which CPython shares, and could not undo that. It now skips them.

## After the direct conversion, the FFTs and the update's slice

A review of these changes found one hole, and three gaps in the tests.

| Finding | Evidence | Fix |
|---|---|---|
| Gates read reshared products in place, unguarded after several hops and in lockstep | Rank tests: 1 dimension leaked for a joined copy, and 4 in lockstep. No circuit layer of the campaign has several hops. | The hops' checksums are compared with the joined copy, after its use. Lockstep layers check their inputs. |
| The scores without masks had left the slices, and so the monitor of factors | Without the check of the norms, 120 injections showed no wrong factor | The monitor includes the products of the batch, except those of lockstep gates. |
| No group of the campaign has the 32 points that an FFT needs | Reading | `test_large_leader.py`: of 480 errors at n = 150, no follower accepted a wrong share. |
| The update's rank tests had one slot, so nothing was packed | Reading | `tests/privacy/test_packed_update.py` |

The moved comparison reads the same bytes. In one run each of `benchmarks/local_work.py masks --rows 31000000`, the hops' checksums took 0.40 s of CPU time before and 0.41 s after.
Three alternating runs of the whole batch were too noisy to compare: 7.2, 5.2 and 5.4 s before, and 6.2, 6.8 and 6.2 s after.

The next campaign had `--seed 4`: 600 errors in all roles of the update (`--injections 150`), and 1,200 in passes with and without masks, preparations
and validations (`--injections 75`). Those 1,200 were in the roles of the first four lines, and in lockstep anchors.

| Roles | Injections | Harmless | Stopped by a check or an exception | Wrong or stalled | Wrong factor |
|---|--:|--:|--:|--:|--:|
| Leader | 220 | 74 | 146 | 0 | 0 |
| Anchor or receiver of an epoch | 100 | 34 | 66 | 0 | 0 |
| Follower, waiting run, loader, gates | 919 | 436 | 483 | 0 | 2 |
| Owner, source or receiver of a coordinate | 160 | 62 | 98 | 0 | 1 |
| Message, and other roles of the lockstep runtime | 401 | 101 | 300 | 0 | 8 |
| All | 1,800 | 707 | 1,093 | 0 | 11 |

Nine wrong factors followed an error in a lockstep decoding or in its Lagrange table. Earlier campaigns did not count lockstep products. A check would cost
one more hop per lockstep reshare, and is not built. One error preceded a checksum within its call. One hit the result of a validation's slice, whose other factor is random.

## Planted bugs

`test_slice_checks.py` disables a check in each of 32 cases, `test_stored_inputs.py` the two checks of stored masks, and `test_messages.py` the digest's offset.
Each gives a wrong output, a wrong factor, a wrong message or a wrong suspect. The check of the binary label masks in `compute_label_masks` has no
such test: those shares are only added, so by reading the leader's syndromes and a preparation's result check cover them.

## Finding the faulty worker

Simulated jobs at n = 7, T = S = 1, with one slice and with six, four seeds each. `tests/simulation/test_faulty_roles.py` has the scenario.

| Lasting fault | Before | After |
|---|---|---|
| Wrong stored rows, nobody down | Repaired in 1 of 8 jobs. The others omitted the worker in each task. | 8 of 8, after 2 failed attempts |
| The same with S down | 8 of 8, after 3 or 4 | 8 of 8, after 2 to 4 |
| An anchor's messages to one worker | The healthy receiver was a suspect and discarded its rows, in 7 of the 7 jobs that used that anchor | Every report points at the anchor (one job) |
| An anchor's messages to all | The epoch's check locates nobody | Every report points at the anchor (one job) |

Options for a single leader's report:

1. **Ignore it unless S workers are down.** That was the rule, and the first line shows its result.
2. **Believe it.** Not built: a leader with faulty memory would make any follower a suspect.
3. **Start a second run of the slice.** Not built: it would open a stored mask again after a failed check.
4. **Believe it unless the previous single report about that worker came from the same reporter (chosen).** Attempts choose their leaders at random, so a wrong
   share soon has two reporters, and a faulty reporter never has.

A worker that is faulty only as a leader passes every attempt in which it does not lead, which clears it. The worker under test is now the first choice as a
leader. With S workers down it is not: nobody can be excluded then, and it would lead every attempt. An anchor now sends checksums of its messages, as a leader sends digests.
In 100 further schedules with 1,155 faults (seeds 100032 to 100131), no promise was broken and no healthy worker was excluded.

## Limits

- A leader or anchor that is wrong towards one receiver only is omitted, never excluded. One report cannot tell which of the two is faulty.
- The group-wide deal has no checksums, so its dealer's victim can still be a suspect until the sweep omits the dealer.
- A worker whose replies always arrive after a quorum's is not checked. Its wrong shares have no effect, and are found once they are needed.
- Not covered: the rotation code, several epochs in one batch, two faulty workers, Python integers, and errors within one native call.
