"""Progress on stderr: a bar on a terminal, occasional plain lines elsewhere."""

import sys
import threading
import time
from collections.abc import Iterator
from contextlib import contextmanager

from coded_kmeans.cli.output.formatting import format_value
from coded_kmeans.evaluation.progress import Progress

BAR_INTERVAL_SECONDS = 0.1
FIRST_LINE_DELAY_SECONDS = 2.0
LINE_INTERVAL_SECONDS = 10.0


@contextmanager
def show_progress(description: str) -> Iterator[Progress]:
    progress, finished = Progress(description), threading.Event()
    display = _draw_bar if sys.stderr.isatty() else _print_lines
    thread = threading.Thread(target=display, args=(progress, finished), daemon=True)
    thread.start()
    try:
        yield progress
    finally:
        finished.set()
        thread.join()


def _draw_bar(progress: Progress, finished: threading.Event) -> None:
    import rich.console
    import rich.progress

    with rich.progress.Progress(
        rich.progress.TextColumn("{task.description}", markup=False),
        rich.progress.BarColumn(),
        rich.progress.TaskProgressColumn(),
        rich.progress.TimeElapsedColumn(),
        console=rich.console.Console(stderr=True),
        auto_refresh=False,
        transient=True,
        redirect_stdout=False,
    ) as bar:
        task = bar.add_task(progress.description, total=None)
        while not finished.wait(BAR_INTERVAL_SECONDS):
            total = progress.total or None
            bar.update(
                task, description=format_value(progress.description), completed=progress.done, total=total, refresh=True
            )


def _print_lines(progress: Progress, finished: threading.Event) -> None:
    started_at, delay_seconds = time.monotonic(), FIRST_LINE_DELAY_SECONDS
    while not finished.wait(delay_seconds):
        percentage = f"{100 * progress.done // progress.total}%, " if progress.total else ""
        line = f"{format_value(progress.description)}: {percentage}{time.monotonic() - started_at:.0f} s"
        print(line, file=sys.stderr, flush=True)
        delay_seconds = LINE_INTERVAL_SECONDS
