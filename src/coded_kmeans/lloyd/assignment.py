"""The assignment pass over one batch of rows, on shares. lloyd/layout.py defines the shapes of the stored objects."""

from coded_kmeans.circuits.tournament import build_argmin_circuit, plan_tournament
from coded_kmeans.coding.group import LANE_COUNT
from coded_kmeans.fields.binary import BINARY_FIELD
from coded_kmeans.fields.prime import PRIME_FIELD
from coded_kmeans.lloyd.parameters import JobParameters
from coded_kmeans.mpc.conversion.to_binary import convert_to_binary
from coded_kmeans.mpc.conversion.to_prime import convert_to_prime
from coded_kmeans.mpc.primitives.evaluator import evaluate_circuit, get_depth_price
from coded_kmeans.mpc.primitives.reshare import reshare, reshare_slot_sum
from coded_kmeans.mpc.primitives.sources import encode_constant
from coded_kmeans.mpc.runtime.program import Sharing, compute, concatenate


def compute_scores(rows: Sharing, centers: Sharing, parameters: JobParameters) -> Sharing:
    """Return scores[center, row] of degree 2 D: the squared distance plus a non-negative constant per row.

    A score is `<(x, weight), (2**b - 2 c, |c|**2)>`.
    """
    rows.program.stage = "scores"
    norms = reshare((centers * centers).sum(axis=1))
    return concatenate([(1 << parameters.precision_bits) - centers * 2, norms[:, None]], axis=1) @ rows


def assign_labels(rows: Sharing, centers: Sharing, parameters: JobParameters) -> Sharing:
    """Return labels[bit, block], the index of each row's nearest center. Ties go to the lowest index."""
    if not parameters.label_bits:
        return encode_constant(rows.program, BINARY_FIELD, 0, 0, rows.shape[1] // LANE_COUNT)
    score_bits = parameters.score_bits
    bits = convert_to_binary(compute_scores(rows, centers, parameters).reshape(-1, LANE_COUNT), score_bits)
    rows.program.stage = "argmin"
    scores = bits.reshape(score_bits, len(centers), -1).swap_axes(0, 1)
    rounds = plan_tournament(len(centers), score_bits, get_depth_price(rows.program.group, scores.shape[-1]))
    return evaluate_circuit(build_argmin_circuit(len(centers), score_bits, rounds), scores)


def expand_one_hot(bits: Sharing, value_count: int) -> Sharing:
    """Return degree-D one_hot[value, row] of the F_p bits[bit, row] of values below `value_count`.

    After bit `i`, entry `j` says whether the value is `j` modulo `2**(i + 1)`.
    """
    one_hot = concatenate([1 - bits[:1], bits[:1]])
    for index in range(1, len(bits)):
        split_count = min(len(one_hot), value_count - len(one_hot))
        upper = reshare(one_hot[:split_count] * bits[index])
        one_hot = concatenate([one_hot[:split_count] - upper, one_hot[split_count:], upper])
    return one_hot


def sum_clusters(rows: Sharing, labels: Sharing, parameters: JobParameters) -> Sharing:
    """Return the degree-D totals[center, feature + count] of the rows and weights, the same in every slot."""
    program = rows.program
    if not parameters.label_bits:
        program.stage = "sums"
        return reshare_slot_sum(rows.sum(axis=1)[None])
    bits = convert_to_prime(labels)
    program.stage = "one-hot"
    one_hot = expand_one_hot(bits, parameters.cluster_count)
    program.stage = "sums"
    shape = len(one_hot), len(rows)
    return reshare_slot_sum(compute(PRIME_FIELD.multiply_transposed, one_hot, rows, shape=shape, is_product=True))
