"""The order in which one worker serves the runs of all its attempts (journal/slices.md).

A run needs only Q followers. A worker that cannot keep up with all runs should therefore stay current in some, and
leave the others: it then needs only their results. So the next step is that of the run whose leader has waited the
longest, unless the worker is far behind in it. A run that advances without the worker keeps moving to the back.

Time is counted in frames from leaders.
"""

import math

FRAMES_PER_MISSED_STEP = 32
TOLERATED_FRAME_COUNT = 64
"""An attempt continues its turn unless another has a run whose rank is lower by more than this."""


class StepOrder:
    def __init__(self) -> None:
        self.frame_count = self._window_start = self._window_run_count = 0
        self.heaps: list[list[tuple[int, int]]] = []
        """For each attempt, the rank and the id of its runs that have work."""

    def record_frame(self, previous_frame_count: int) -> int:
        """Return the `frame_count` of a leader's new frame. The argument is that of its run's previous frame, or 0."""
        self._window_run_count += previous_frame_count <= self._window_start
        self.frame_count += 1
        return self.frame_count

    def poll_frame_counts(self) -> tuple[int, int]:
        """Return the number of leaders' frames since the previous call, and of the runs that they belong to."""
        frame_count, run_count = self.frame_count - self._window_start, self._window_run_count
        self._window_start, self._window_run_count = self.frame_count, 0
        return frame_count, run_count

    @staticmethod
    def compute_rank(frame_count: int, missed_step_count: int) -> int:
        """Return the rank of a run whose latest frame arrived at `frame_count`. The lowest is served first."""
        return frame_count + FRAMES_PER_MISSED_STEP * missed_step_count

    def get_rank_limit(self) -> float:
        """Return the highest rank that may be served now."""
        return min((heap[0][0] for heap in self.heaps if heap), default=math.inf) + TOLERATED_FRAME_COUNT
