"""The reference configuration of all experiments, and the product's predicted cost for it."""

from collections.abc import Callable

from coded_kmeans.client.synthetic import BOUND
from coded_kmeans.coding.conversion_code import ConversionCode
from coded_kmeans.coding.group import LANE_COUNT, GroupParameters
from coded_kmeans.fields.field import Field
from coded_kmeans.fields.prime import PRIME_FIELD
from coded_kmeans.lloyd.layout import ShareLayout
from coded_kmeans.lloyd.parameters import JobParameters
from coded_kmeans.mpc.conversion.to_binary import convert_to_binary
from coded_kmeans.mpc.runtime.cost import Cost
from coded_kmeans.mpc.runtime.program import Program, Sharing
from coded_kmeans.planning.sizing import predict_batch_cost

GROUP = GroupParameters(size=150, privacy_threshold=15, fault_threshold=15, surplus_count=2)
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
"""Blocks per batch: 6.4 million rows, at which padding is negligible."""


def _convert_cost(cost: Cost) -> tuple[float, int]:
    return cost.sent_bytes * GROUP.size / (BLOCK_COUNT * GROUP.block_row_count), cost.hop_count


def predict_row_cost(add_operations: Callable[[Program], object]) -> tuple[float, int]:
    """Return the payload bytes per row, over all workers, and the hop count of one batch of BLOCK_COUNT blocks."""
    add_operations(program := Program(GROUP))
    return _convert_cost(program.predict_cost())


def declare_input(program: Program, *shape: int, field: Field = PRIME_FIELD) -> Sharing:
    """Return a degree-D sharing without a source, for a program that is only asked for its cost."""
    return Sharing(program, field, GROUP.degree, shape)


def add_conversion(
    program: Program, value_count: int, bit_count: int = PARAMETERS.score_bits, code: ConversionCode | None = None
) -> None:
    convert_to_binary(declare_input(program, value_count * BLOCK_COUNT, LANE_COUNT), bit_count, code)


def predict_pass_cost() -> tuple[float, int]:
    """As `predict_row_cost`, for the product's pass with sums."""
    return _convert_cost(predict_batch_cost(ShareLayout(GROUP, PARAMETERS), BLOCK_COUNT))
