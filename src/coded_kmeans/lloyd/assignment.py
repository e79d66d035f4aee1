"""The assignment pass over one batch of rows, on shares."""

import functools

import numpy as np

from coded_kmeans.circuits.library import build_argmin_circuit
from coded_kmeans.coding.group import LANE_COUNT
from coded_kmeans.fields.field import Array
from coded_kmeans.fields.prime import PRIME_FIELD
from coded_kmeans.lloyd.parameters import JobParameters
from coded_kmeans.mpc.conversion import BinaryConversion, PrimeConversion
from coded_kmeans.mpc.evaluator import CircuitEvaluation
from coded_kmeans.mpc.preprocessing import Preprocessing
from coded_kmeans.mpc.reshare import Reshare
from coded_kmeans.mpc.runtime.session import Session


class Labelling:
    """Finds each row's nearest center. Requires at least two clusters."""

    def __init__(self, preprocessing: Preprocessing, parameters: JobParameters, block_count: int) -> None:
        self._parameters = parameters
        cluster_count, score_bits = parameters.cluster_count, parameters.score_bits
        self._norms = Reshare(preprocessing, PRIME_FIELD, cluster_count)
        self._conversion = BinaryConversion(preprocessing, cluster_count * block_count, score_bits)
        self._argmin = CircuitEvaluation(preprocessing, build_argmin_circuit(cluster_count, score_bits), block_count)

    async def _compute_scores(self, session: Session, rows: Array, centers: Array) -> Array:
        """Return `<(x, weight), (2**b - 2 c, |c|**2)>`: the squared distance plus a non-negative per-row constant."""
        session.enter_stage("scores")
        field = PRIME_FIELD
        norms = await self._norms.run(session, field.sum(field.multiply(centers, centers), axis=1))
        weights = field.subtract(1 << self._parameters.precision_bits, field.add(centers, centers))
        multiply = functools.partial(field.matmul, np.column_stack([weights, norms]), rows)
        return await session.channel.compute(multiply, rows.nbytes)

    async def run(self, session: Session, rows: Array, centers: Array) -> Array:
        """Return labels[bit, block] for rows[feature + weight, block * lane] and centers[center, feature]."""
        bits = await self._conversion.run(session, await self._compute_scores(session, rows, centers))
        session.enter_stage("argmin")
        return await self._argmin.run(session, bits.reshape(len(bits), len(centers), -1).swapaxes(0, 1))


def _sum_slots(slots: Array) -> Array:
    return np.broadcast_to(PRIME_FIELD.sum(slots, axis=0), slots.shape)


class Summation:
    """Adds up the rows and the weights of each cluster."""

    def __init__(self, preprocessing: Preprocessing, parameters: JobParameters, block_count: int) -> None:
        self._cluster_count = cluster_count = parameters.cluster_count
        label_bits = parameters.label_bits
        self._conversion = PrimeConversion(preprocessing, label_bits * block_count) if label_bits else None
        self._splits = [
            Reshare(preprocessing, PRIME_FIELD, self._count_splits(index) * block_count * LANE_COUNT)
            for index in range(1, label_bits)
        ]
        total_count = cluster_count * (parameters.feature_count + 1)
        self._totals = Reshare(preprocessing, PRIME_FIELD, total_count, _sum_slots)

    def _count_splits(self, bit_index: int) -> int:
        return min(1 << bit_index, self._cluster_count - (1 << bit_index))

    async def _expand_one_hot(self, session: Session, labels: Array) -> Array:
        """After bit `i`, row `j` says whether the label is `j` modulo `2**(i + 1)`."""
        one_hot = np.empty((self._cluster_count, labels.shape[1] * LANE_COUNT), np.uint64)
        one_hot[0] = 1
        if self._conversion is None:
            return one_hot
        bits = (await self._conversion.run(session, labels)).reshape(len(labels), -1)
        session.enter_stage("one-hot")

        def split_rows(index: int, upper: Array) -> None:
            one_hot[1 << index :][: len(upper)] = upper
            one_hot[: len(upper)] = PRIME_FIELD.subtract(one_hot[: len(upper)], upper)

        for index, bit in enumerate(bits):
            lower = one_hot[: self._count_splits(index)]
            upper = await session.channel.compute(functools.partial(PRIME_FIELD.multiply, lower, bit), lower.nbytes)
            if index:
                upper = await self._splits[index - 1].run(session, upper)
            await session.channel.compute(functools.partial(split_rows, index, upper), upper.nbytes)
        return one_hot

    async def run(self, session: Session, rows: Array, labels: Array) -> Array:
        """Return totals[center, feature + count], with the same value in every slot."""
        one_hot = await self._expand_one_hot(session, labels)
        session.enter_stage("sums")
        multiply = functools.partial(PRIME_FIELD.multiply_transposed, one_hot, rows)
        return await self._totals.run(session, await session.channel.compute(multiply, rows.nbytes))


class AssignmentPass:
    def __init__(
        self, preprocessing: Preprocessing, parameters: JobParameters, block_count: int, needs_totals: bool
    ) -> None:
        self._block_count = block_count
        self._labelling = Labelling(preprocessing, parameters, block_count) if parameters.label_bits else None
        self._summation = Summation(preprocessing, parameters, block_count) if needs_totals else None

    async def run(self, session: Session, rows: Array, centers: Array) -> tuple[Array, Array | None]:
        """Return the labels and, if needed, the totals."""
        labels = np.empty((0, self._block_count), np.uint8)
        if self._labelling:
            labels = await self._labelling.run(session, rows, centers)
        return labels, await self._summation.run(session, rows, labels) if self._summation else None
