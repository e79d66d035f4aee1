# The wall time of the test suite

## Problem

CI took 16.5 minutes on 32 cores, against a budget of 20, and every feature adds tests.

## Measurements

One run of 2,952 tests with 16 pytest workers took 706 s, and all passed. It ran at the lowest priority beside other work
(load average up to 160), so its durations are longer than in CI. They sum to 9,670 s: 40% in the 37 fault scenarios, the
longest of which took 252 s, and 13% in the simulated schedules. In a fresh clone on the same busy machine, `make install`
took 69 s and `make lint` 10 s.

So the number of workers decides the time, and then the tail. The table replays those durations, each varied by ±20%,
through a model of `--dist worksteal`. These are predictions: the median and maximum of 30 replays, in seconds.

| Workers | Sum / workers | Collection order | Long tests first |
|---|---|---|---|
| 8 | 1,208 | 1,325 and 1,441 | 1,265 and 1,313 |
| 12 | 806 | 950 and 1,100 | 860 and 908 |
| 16 | 604 | 794 and 868 | 660 and 691 |
| 20 | 483 | 678 and 799 | 539 and 579 |

## Decision

| Change | Gain by itself |
|---|---|
| One worker per 2 cores instead of 4 | Predicted: 40%. The model ignores contention. A 2-core machine already had that ratio, so no test gets less CPU than it had to pass with. |
| `tests/conftest.py` puts the long tests at the start of the workers' slices | Predicted: 17% at 16 workers, and 5% at 8. |
| `make test` compiles the package first | CI sets `PYTHONDONTWRITEBYTECODE`, so each process compiled the editable package again. Importing the worker took 0.56 to 0.61 core-seconds without bytecode and 0.34 to 0.48 with it; the coordinator 0.61 to 0.67 and 0.34 to 0.41. |

Rejected:

- `pip install --no-compile` took 39 s instead of 59 s, but every process would then compile numpy and the other libraries.
- `--dist load --maxschedchunk 1` also starts long tests first. It spreads each module over all workers, and each of them
  would start the module's cluster. Not measured.
- 20 workers would leave a fault scenario less CPU than it has been run with on a small machine.

## Fault scenarios get 4 cores each

Most scenarios use groups without surplus answers, which since 0.4.0 compute everything twice, for [2.1 times the CPU time](cost-of-fixes.md). With 16 at a
time on 32 cores, the longest took 619 s of its 900. In a run in which the host withheld 36 to 39% of the CPU time, leases expired at a load average of 260, and
`test_checker_detects_planted_leaks` and `test_checker_detects_a_trusted_clock` failed. That run was stopped before it printed their tracebacks. Their clusters' logs show
jobs that needed about the 300 s for which those tests wait, and they had taken 300 s and 265 s in the run before.

`make test` now runs `tests/faults` after the other tests, with half as many pytest workers. That restores each scenario's share of the CPU relative to its
work. No limit, workload or seed of a test has changed, but more CPU makes the time limits easier to meet. A model that had not written the change
reviewed it, and accepted it as a mitigation.

## Scenarios with several jobs start first

Four more histories were added when CI took 27.6 of its 30 minutes. `tests/conftest.py` now starts the scenarios with the most jobs first, and those
with one job last, so that the last pytest worker ends sooner. The order follows the scenarios' stages, not measured durations, and its gain was not measured.

## The privacy audits start first

A sampling profile of one rank test and one distribution test found no waste worth removing. Over 99% of their time is in executions of the protocol, and the
elimination and the statistics take under 1%. Within the executions, the ideal randomness takes about 7%, the recording 2 to 3%, and each worker's
`build_program` 11 to 14%. No function takes more than 8% by itself.

The tests outside `tests/faults` took 949 s with 16 pytest workers, and audits of 44 to 150 s were the last to end. They now start first. The gain was not measured.

## Tests without a cluster get one core each

At d629bec, CI took 29.3 minutes: 949 s for the 5,270 tests outside `tests/faults`, and 103 fault tests. In a sample during the first part, 41% of the CPU time was idle,
because the audits and the simulation use one process each. Those directories now run first, with one pytest worker per core. Tests with clusters keep their share.

## The privacy audits run beside the cluster tests

At eec82ce, CI took 33.9 minutes. The fault tests use all cores, but the other cluster tests leave some idle. The audits use a virtual clock, so they now run
at the lowest priority during those. Predicted gain: about 3 minutes. No test has changed.

## A fast subset

With CI near 30 minutes on 32 cores, nothing checked a change across packages in minutes. The target for `make test-fast` was 3 minutes on 8 cores.
At 1244745, the 5,470 tests outside `tests/faults` and `tests/privacy` summed to 27,218 s, at the lowest priority on a busy machine. So about 4% of that time fits.

| Selection | Result |
|---|---|
| Omit only the tests that start a cluster, by their fixtures | Not built. Most of the time needs no cluster: `tests/simulation/test_schedules.py` alone took 4,421 s. |
| A stored list of durations with a threshold | Not built. It has thousands of names, and each new test outdates it. |
| A `pytestmark` in each slow module | Not built. Over half of the modules are slow, and a forgotten mark costs minutes. |
| A default for each directory, with the exceptions in `tests/slow_modules.py`, and a decorator on 16 tests of fast modules | Chosen. A new module gets the default of its directory. |

Both runs below had 4 cores of a machine with a load average of 60 to 90. The times are pytest's.

| Run | Tests | Sum of durations | Wall time |
|---|---|---|---|
| First selection | 3,583 | 1,179 s | 320 s |
| Without 5 more modules and 6 more tests | 3,641, including new ones | 986 s | 274 s |

The guess that the low-priority durations were twice the real ones was wrong: the fast modules took nearly as long at normal priority.
Predicted for 8 cores: 150 s, of which about 20 s are the collection.

The phases of `make test` still select by path. With markers, each of the four would collect all 6,131 tests, which took 14 s.

## Regression seeds that stopped reproducing their state

One planted bug, the leases of a partitioned coordinator, took 12 minutes to detect, and so decided the time of the first phase. Its three regression seeds still had
their scenarios. But the schedule's generator draws the coordinator and the group, so each change of the message trace draws them again. With the plant, 12 of 16 pairs of
scenario and schedule showed the bug, and the seeds' own schedules no longer did. The regression test had thus silently lost its coverage too.
Both tests now run the same nine pairs. If these all miss the state, the test of the plant fails, instead of searching 150 other seeds.

## The simulation's limit of CPU time

A schedule could use 60 CPU seconds, to end a callback that never returns. Three schedules of `tests/balance` needed 44 to 58 alone, one of them 54 already at 03aa2834, and two failed beside other tests.
So the host's speed decided them. Fewer garbage collections saved at most a seventh, which gave no reliable margin.
The limit now applies while the virtual time is constant. A stuck callback still ends within 60 CPU seconds, and the virtual timeouts are unchanged.
A schedule that only becomes more expensive no longer fails before pytest's timeout.

## Times of release 0.5.0

One run each of 09b7abdb's tests, in fresh clones on an Intel Xeon. `make test-fast` passed 4,273 tests in 151 s on 8 cores. `.ci/run` passed 7,572, with 47 expected failures, in 38 minutes on 28 cores.
Its phases took 344, 852 and 958 s. The cores were full, except for about five minutes at the ends of the first two, so no schedule reaches 30 minutes on 28 cores.

## CI on 8 cores

CI now has 8 cores and 90 minutes. The phases above are about 60,000 core-seconds, which predicts 125 minutes.

The question for one machine with 32 cores: how long does each test take with its usual share of the CPU, and so which tests cannot stay in CI?
The same machine then answers whether those tests pass on the changed code.

On an AMD EPYC, the tests outside `tests/faults` summed to 32,453 s, of which the privacy audit had 12,066 and the seeded schedules 2,211. The 106 fault tests took 920 s on all 32 cores.

| Option | Result |
|---|---|
| Run everything, fewer at once | The cores were already full, so it is predicted to exceed the limit. |
| Fewer seeds, errors or coalitions | Rejected: it weakens the tests. |
| A `large` marker on whole campaigns and audits, which `make test-all` runs on 32 cores | Chosen. No test changes, and each keeps its share of the CPU. Two histories and the shorter audits stay in CI. |

The simulations of `tests/starts` and `tests/transfers` moved beside the cluster tests, at the lowest priority. The cost is that CI alone no longer runs most histories and schedules.
