"""Prints the virtual seconds of each pass on two groups, of which the second is slower (journal/group-balance.md)."""

import argparse
import contextlib
import itertools
from unittest import mock

from coded_kmeans.coordinator.scheduling import mover
from tests.balance.support import GROUP_SIZE, run_job

parser = argparse.ArgumentParser(prog="python -m tests.balance", description=__doc__)
parser.add_argument("--seed", type=int, default=0)
parser.add_argument("--slowdown", type=float, default=1.5, help="of the second group's links")
parser.add_argument("--pause-seconds", type=float, help="pause S workers of the second group, rotating at this period")
parser.add_argument("--batch-count", type=int, default=60, help="per group")
parser.add_argument("--iteration-count", type=int, default=2)
parser.add_argument("--no-moves", action="store_true")
arguments = parser.parse_args()


def rotate_pauses(cluster, injector, history):
    loops = itertools.cycle(machine.loop for machine in cluster.workers[GROUP_SIZE:])

    def pause_next_worker():
        if len(history.list_batch_results(arguments.iteration_count)) < 2 * arguments.batch_count:
            (loop := next(loops)).pause()
            cluster.scheduler.call_later(arguments.pause_seconds, loop.resume)
            cluster.scheduler.call_later(arguments.pause_seconds, pause_next_worker)

    if arguments.pause_seconds:
        cluster.scheduler.call_later(1.0, pause_next_worker)


with mock.patch.object(mover, "list_useful_moves", lambda *_: ()) if arguments.no_moves else contextlib.nullcontext():
    history = run_job(
        arguments.seed, (1, arguments.slowdown), arguments.batch_count, arguments.iteration_count, (), rotate_pauses
    )
seconds = max(each.finished_at for each in history.results) - min(each.started_at for each in history.results)
print(f"{seconds:.1f} s in total, {len(history.copies)} copies")
for pass_index in range(arguments.iteration_count + 1):
    finish_seconds, counts = history.measure_finish_seconds(pass_index), history.count_batches(pass_index)
    print(f"pass {pass_index}:", ", ".join(f"{counts[i]} batches in {finish_seconds[i]:.1f} s" for i in range(2)))
