"""How many engine processes a worker runs, and how many lanes a group uses (journal/engines.md)."""

from collections.abc import Sequence

from coded_kmeans.net.interface import MAXIMUM_LANE

ENGINE_MEMORY_BYTES = 96 * 2**20
"""For an engine's interpreter, its connections and a leader's steps."""
MINIMUM_BUDGET_BYTES_PER_ENGINE = 1280 * 2**20
"""Each engine needs a batch of its own. With less, one in a group of 150 sends 4 to 24% more bytes per row."""
MINIMUM_ENGINE_ATTEMPT_BYTES = 64 * 2**20
"""An attempt that sends less per worker ends about as soon as an engine could start, and stays in lane 0."""


def choose_engine_count(core_count: float, memory_bytes: int) -> int:
    """Return the default of a worker with these resources. A single engine would gain nothing over none."""
    count = min(int(core_count), memory_bytes // MINIMUM_BUDGET_BYTES_PER_ENGINE, MAXIMUM_LANE)
    return count if count > 1 else 0


def choose_lane_count(engine_counts: Sequence[int], fault_threshold: int) -> int:
    """Return the most lanes besides lane 0 for which at most `fault_threshold` of `engine_counts` are too low.

    Those members serve several lanes in one process. A run does not wait for them.
    """
    counts = sorted(engine_counts)[: fault_threshold + 1]
    return min(max(counts[-1], 0), MAXIMUM_LANE) if counts else 0
