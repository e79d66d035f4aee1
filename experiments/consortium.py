"""The reference configuration of all experiments, and the product's predicted cost for it."""

from collections.abc import Callable

from coded_kmeans.client.synthetic import BOUND
from coded_kmeans.coding.group import GroupParameters
from coded_kmeans.lloyd.parameters import JobParameters
from coded_kmeans.mpc.conversion import BinaryConversion
from coded_kmeans.mpc.preprocessing import Preprocessing

GROUP = GroupParameters(size=150, privacy_threshold=15, fault_threshold=15)
FEATURE_COUNT = 32
CLUSTER_COUNT = 64
PARAMETERS = JobParameters(
    cluster_count=CLUSTER_COUNT,
    iteration_count=20,
    precision_bits=16,
    lower_bounds=(-BOUND,) * FEATURE_COUNT,
    upper_bounds=(BOUND,) * FEATURE_COUNT,
)
BLOCK_COUNT = 30_720
"""Blocks per batch: 6.5 million rows, at which padding is negligible."""


def predict_row_cost(reserve_operations: Callable[[Preprocessing], object]) -> tuple[float, int]:
    """Return the payload bytes per row, over all workers, and the hop count of one batch of BLOCK_COUNT blocks."""
    preprocessing = Preprocessing(GROUP)
    reserve_operations(preprocessing)
    cost = preprocessing.predict_cost()
    return cost.sent_bytes * GROUP.size / (BLOCK_COUNT * GROUP.block_row_count), cost.hop_count


def reserve_conversion(preprocessing: Preprocessing, value_count: int, bit_count: int = PARAMETERS.score_bits) -> None:
    BinaryConversion(preprocessing, value_count * BLOCK_COUNT, bit_count)
