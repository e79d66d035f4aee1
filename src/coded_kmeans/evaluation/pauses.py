"""Pauses of local worker processes during a benchmark."""

import random
import threading
from collections.abc import Callable, Iterable, Iterator, Sequence
from contextlib import contextmanager, suppress
from dataclasses import dataclass

import psutil


@dataclass(frozen=True)
class PauseSchedule:
    worker_count: int
    interval_seconds: float | None
    """None keeps the same workers paused."""
    seed: int

    @contextmanager
    def pause_workers(self, workers: Sequence[psutil.Process]) -> Iterator[None]:
        """Keep `worker_count` random workers and their engines under SIGSTOP, and never more."""
        generator, finished = random.Random(self.seed), threading.Event()
        paused = generator.sample(workers, self.worker_count)

        def rotate_pauses() -> None:
            while not finished.wait(self.interval_seconds):
                signal_process_trees(psutil.Process.resume, paused)
                paused[:] = generator.sample([worker for worker in workers if worker not in paused], self.worker_count)
                signal_process_trees(psutil.Process.suspend, paused)

        thread = threading.Thread(target=rotate_pauses, daemon=True)
        try:
            signal_process_trees(psutil.Process.suspend, paused)
            thread.start()
            yield
        finally:
            finished.set()
            if thread.is_alive():
                thread.join()
            signal_process_trees(psutil.Process.resume, paused)


def signal_process_trees(send_signal: Callable[[psutil.Process], None], processes: Iterable[psutil.Process]) -> None:
    """Call `send_signal` for each of `processes` that exists, and then for its engines."""
    for process in processes:
        with suppress(psutil.NoSuchProcess):
            send_signal(process)
            for engine in process.children():  # A stopped worker starts no further one.
                with suppress(psutil.NoSuchProcess):
                    send_signal(engine)
