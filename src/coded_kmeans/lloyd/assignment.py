"""The labels of one batch of rows, on shares. lloyd/layout.py defines the shapes of the stored objects."""

from collections.abc import Callable

from coded_kmeans.circuits.tournament import build_argmin_circuit, plan_tournament
from coded_kmeans.coding.group import LANE_COUNT
from coded_kmeans.fields.binary import BINARY_FIELD
from coded_kmeans.lloyd.parameters import JobParameters
from coded_kmeans.lloyd.products import multiply_matrices
from coded_kmeans.mpc.conversion.to_binary import convert_to_binary
from coded_kmeans.mpc.primitives.evaluator import evaluate_circuit, get_depth_price
from coded_kmeans.mpc.primitives.reshare import reshare
from coded_kmeans.mpc.primitives.sources import encode_constant
from coded_kmeans.mpc.runtime.program import Sharing, concatenate


def compute_scores(rows: Sharing, centers: Sharing, parameters: JobParameters) -> Sharing:
    """Return scores[center, row] of degree 2 D: the squared distance plus a non-negative constant per row.

    A score is `<(x, weight), (2**b - 2 c, |c|**2)>`.
    """
    rows.program.stage = "scores"
    norms = reshare((centers * centers).sum(axis=1))
    return multiply_matrices(
        concatenate([(1 << parameters.precision_bits) - centers * 2, norms[:, None]], axis=1), rows
    )


def assign_labels(
    rows: Sharing,
    centers: Sharing,
    parameters: JobParameters,
    convert: Callable[[Sharing, int], Sharing] = convert_to_binary,
) -> Sharing:
    """Return labels[bit, block], the index of each row's nearest center. Ties go to the lowest index."""
    if not parameters.label_bits:
        return encode_constant(rows.program, BINARY_FIELD, 0, 0, rows.shape[1] // LANE_COUNT)
    score_bits = parameters.score_bits
    bits = convert(compute_scores(rows, centers, parameters).reshape(-1, LANE_COUNT), score_bits)
    rows.program.stage = "argmin"
    scores = bits.reshape(score_bits, len(centers), -1).swap_axes(0, 1)
    rounds = plan_tournament(len(centers), score_bits, get_depth_price(rows.program.group, scores.shape[-1]))
    return evaluate_circuit(build_argmin_circuit(len(centers), score_bits, rounds), scores)
