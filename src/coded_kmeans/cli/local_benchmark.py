"""The parts of the benchmark that need local processes: cluster start-up, pauses and coordinator CPU time."""

import random
import threading
import time
from collections.abc import Callable, Iterable, Iterator, Sequence
from contextlib import contextmanager, suppress
from dataclasses import dataclass
from typing import Any

import psutil

from coded_kmeans.cli.benchmark import measure_job
from coded_kmeans.cli.local_cluster import LocalClusterOptions
from coded_kmeans.client.job_file import JobSpec
from coded_kmeans.client.synthetic import SyntheticData
from coded_kmeans.errors import InvalidInputError


@dataclass(frozen=True)
class PauseSchedule:
    worker_count: int
    interval_seconds: float | None
    """None keeps the same workers paused."""
    seed: int

    @contextmanager
    def pause_workers(self, workers: Sequence[psutil.Process]) -> Iterator[None]:
        """Keep `worker_count` random workers under SIGSTOP, and never more."""
        generator, finished = random.Random(self.seed), threading.Event()
        paused = generator.sample(workers, self.worker_count)

        def rotate_pauses() -> None:
            while not finished.wait(self.interval_seconds):
                _signal_processes(psutil.Process.resume, paused)
                paused[:] = generator.sample([worker for worker in workers if worker not in paused], self.worker_count)
                _signal_processes(psutil.Process.suspend, paused)

        thread = threading.Thread(target=rotate_pauses, daemon=True)
        try:
            _signal_processes(psutil.Process.suspend, paused)
            thread.start()
            yield
        finally:
            finished.set()
            if thread.is_alive():
                thread.join()
            _signal_processes(psutil.Process.resume, paused)


def run_local_benchmark(
    options: LocalClusterOptions, data: SyntheticData, job: JobSpec, pauses: PauseSchedule
) -> dict[str, Any]:
    options.check_job(job, data.row_count)
    if pauses.worker_count > options.fault_threshold:
        raise InvalidInputError(
            f"--paused-workers must be at most --fault-threshold ({options.fault_threshold}), "
            f"got {pauses.worker_count}: a group could lose its quorum"
        )
    if pauses.interval_seconds is not None and pauses.worker_count == 0:
        raise InvalidInputError("--pause-seconds requires --paused-workers")
    started_at = time.monotonic()
    with options.start_cluster(data.holder_count) as cluster:
        startup_seconds = time.monotonic() - started_at
        statuses = cluster.get_processes()
        workers, coordinators = (
            [psutil.Process(status.pid) for status in statuses[role] if status.pid is not None]
            for role in ("workers", "coordinators")
        )
        report = measure_job(
            cluster.directory / "profiles",
            data,
            job,
            inject_faults=lambda: pauses.pause_workers(workers),
            get_coordinator_cpu_seconds=lambda: sum(sum(process.cpu_times()[:2]) for process in coordinators),
        )
    return report | {
        "worker_count": options.worker_count,
        "privacy_threshold": options.privacy_threshold,
        "fault_threshold": options.fault_threshold,
        "paused_worker_count": pauses.worker_count,
        "pause_seconds": pauses.interval_seconds,
        "startup_seconds": startup_seconds,
    }


def _signal_processes(send_signal: Callable[[psutil.Process], None], processes: Iterable[psutil.Process]) -> None:
    for process in processes:
        with suppress(psutil.NoSuchProcess):
            send_signal(process)
