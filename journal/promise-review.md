# Promises and fault tests of release 0.4.0, compared with 0.3.0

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
| Advice of `replace-worker` during an outage of the store, with a store timeout of 1 s instead of 10 s | The test was wrong: the client's timeout is 10 s too, so it required a message that no client could get. The reviewer added a test with 0.1, 1 and 10 s. |
| The expected failures of `fit-centers` and of a section's medians that became tests | As strict. The originals pass unchanged. |
| The test of a former spare without its volume, which now disables the wait for absent spares | It still fails without its fix. |
| The planted acknowledgement, which now also disables the check of a receipt's copies | As strict. That check had prevented the planted bug, so the test failed. By reading. |
| Another column name in the test of a user's own label table | Weaker: it lost one case, which is back. |
