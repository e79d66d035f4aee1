"""The progress of a long operation, independent of its display."""

from collections.abc import Callable
from contextlib import AbstractContextManager, nullcontext
from dataclasses import dataclass
from typing import TypeAlias

from coded_kmeans.api.requests import JobStatus


@dataclass
class Progress:
    """Any thread may update it. A separate thread displays it, also while no update arrives."""

    description: str
    done: int = 0
    total: int | None = None

    def update(self, done: int, total: int) -> None:
        self.done, self.total = done, total

    def update_job(self, status: JobStatus) -> None:
        iteration_count = status.parameters.iteration_count
        self.description = f"Job {status.state}, {status.committed_iteration} of {iteration_count} iterations committed"
        if status.reason:
            self.description += f" ({status.reason})"
        self.update(status.completed_row_passes, status.row_count * (iteration_count + 1))


ProgressDisplay: TypeAlias = Callable[[str], AbstractContextManager[Progress]]
"""Receives the description of an operation, and displays its progress for the duration of the context."""


def hide_progress(description: str) -> AbstractContextManager[Progress]:
    return nullcontext(Progress(description))
