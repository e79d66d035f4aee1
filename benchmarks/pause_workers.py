"""Pauses a rotating set of workers across hosts. Run it on every host with the same options.

The paused set is a function of the seed and the wall clock, so the hosts do not communicate. Clock skew between hosts
makes consecutive sets overlap in time by that skew.
"""

import argparse
import random
import signal
import time
from collections.abc import Set
from contextlib import suppress
from pathlib import Path

import psutil

from coded_kmeans.cluster.launcher import LocalCluster
from coded_kmeans.errors import InvalidInputError
from coded_kmeans.evaluation.pauses import signal_process_trees

EXIT_SIGNALS = {signal.SIGINT, signal.SIGTERM, signal.SIGHUP}


def choose_paused_workers(seed: int, interval_index: int, worker_count: int, paused_count: int) -> set[int]:
    return set(random.Random(f"{seed}/{interval_index}").sample(range(worker_count), paused_count))


def signal_workers(cluster: LocalCluster, worker_indexes: Set[int], signal_number: signal.Signals) -> None:
    """The pids are read on every call, because a worker may have been restarted."""
    for worker in cluster.get_processes()["workers"] if worker_indexes else ():
        if worker.index in worker_indexes and worker.pid is not None:
            with suppress(psutil.NoSuchProcess):
                signal_process_trees(lambda each: each.send_signal(signal_number), [psutil.Process(worker.pid)])


def rotate_pauses(cluster: LocalCluster, arguments: argparse.Namespace) -> None:
    """Run until the duration has passed or an exit signal arrives. The signals are received only between rotations."""
    signal.pthread_sigmask(signal.SIG_BLOCK, EXIT_SIGNALS)
    local_workers = {worker.index for worker in cluster.get_processes()["workers"]}
    origin = arguments.start or 0.0
    end_time = (arguments.start or time.time()) + arguments.duration
    paused_workers: set[int] = set()
    try:
        while (now := time.time()) < end_time:
            interval_index = int((now - origin) // arguments.seconds)
            if interval_index >= 0:
                chosen = choose_paused_workers(arguments.seed, interval_index, arguments.worker_count, arguments.paused)
                signal_workers(cluster, paused_workers - chosen, signal.SIGCONT)
                paused_workers = chosen & local_workers
                signal_workers(cluster, paused_workers, signal.SIGSTOP)
                if paused_workers:
                    print(f"{now:.3f} interval {interval_index}: paused {sorted(paused_workers)}", flush=True)
            next_time = min(origin + (interval_index + 1) * arguments.seconds, end_time)
            if signal.sigtimedwait(EXIT_SIGNALS, max(0.0, next_time - time.time())):
                return
    finally:
        signal_workers(cluster, paused_workers, signal.SIGCONT)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("bundle", type=Path, help="this host's bundle, or a cluster directory")
    parser.add_argument("--seed", type=int, default=0)
    parser.add_argument("--worker-count", type=int, required=True, help="workers in the whole cluster")
    parser.add_argument("--paused", type=int, required=True, help="workers paused at a time in the whole cluster")
    parser.add_argument("--seconds", type=float, required=True, help="the length of an interval")
    parser.add_argument("--start", type=float, help="Unix time of the first interval; default: now, epoch-aligned")
    parser.add_argument("--duration", type=float, required=True, help="seconds from the start to the exit")
    arguments = parser.parse_args()
    if not 0 <= arguments.paused <= arguments.worker_count or not arguments.seconds > 0:
        parser.error("--paused must be between 0 and --worker-count, and --seconds must be positive")
    try:
        rotate_pauses(LocalCluster(arguments.bundle), arguments)
    except InvalidInputError as error:
        parser.error(str(error))


if __name__ == "__main__":
    main()
