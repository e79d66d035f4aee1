"""The center update, on shares: `(2 * sum + count) // (2 * count)`, or the previous center of a small cluster."""

import numpy as np

from coded_kmeans.circuits.library import build_division_circuit
from coded_kmeans.coding.group import LANE_COUNT
from coded_kmeans.coding.lagrange import get_code
from coded_kmeans.fields.field import Array
from coded_kmeans.fields.prime import PRIME_FIELD
from coded_kmeans.lloyd.parameters import JobParameters
from coded_kmeans.mpc.conversion import BinaryConversion, PrimeConversion
from coded_kmeans.mpc.evaluator import CircuitEvaluation
from coded_kmeans.mpc.preprocessing import Preprocessing
from coded_kmeans.mpc.runtime.session import ProtocolError, Session


class CenterUpdate:
    def __init__(self, preprocessing: Preprocessing, parameters: JobParameters, row_count: int) -> None:
        self._row_count, self._precision_bits = row_count, parameters.precision_bits
        self._unit_count = unit_count = -(-parameters.cluster_count * parameters.feature_count // LANE_COUNT)
        bit_count = parameters.get_division_bits(row_count)
        self._count_step_index = preprocessing.reserve_step()
        preprocessing.record_messages(preprocessing.group.size - 1, PRIME_FIELD.dtype.itemsize)
        self._to_binary = BinaryConversion(preprocessing, 3 * unit_count, bit_count)
        circuit = build_division_circuit(bit_count, self._precision_bits, 2 * parameters.minimum_cluster_size)
        self._division = CircuitEvaluation(preprocessing, circuit, unit_count)
        self._to_prime = PrimeConversion(preprocessing, self._precision_bits * unit_count)

    async def _check_row_count(self, session: Session, counts: Array) -> None:
        """Open the sum of all counts, which is public. It reveals a missing or repeated batch.

        `counts` must be reshared to degree D: the higher coefficients of a product depend on the data.
        """
        session.enter_stage("count check")
        group, step = session.group, session.begin_step(self._count_step_index)
        code = get_code(PRIME_FIELD, group)
        total = PRIME_FIELD.sum(counts, axis=0)
        session.send(step, 0, ((position, total) for position in range(group.size)))
        shares = await session.receive_codeword(step, 0, code, group.degree)
        if (code.decode(shares, group.degree) != self._row_count).any():
            raise ProtocolError(f"the cluster counts do not add up to the job's {self._row_count} rows")

    async def run(self, session: Session, totals: Array, centers: Array) -> Array:
        """Return the next centers[center, feature] from totals[center, feature + count]."""
        field = PRIME_FIELD
        sums, counts = totals[:, :-1], totals[:, -1:]
        await self._check_row_count(session, counts)
        operands = np.zeros((3, self._unit_count * LANE_COUNT), np.uint64)
        operands[0, : centers.size] = field.add(field.add(sums, sums), counts).ravel()
        operands[1, : centers.size] = np.repeat(field.add(counts, counts), centers.shape[1])
        operands[2, : centers.size] = centers.ravel()
        bits = await self._to_binary.run(session, operands)
        session.enter_stage("division")
        quotients = await self._division.run(session, bits.reshape(len(bits), 3, -1).swapaxes(0, 1))
        center_bits = (await self._to_prime.run(session, quotients)).reshape(self._precision_bits, -1)
        powers = 1 << np.arange(self._precision_bits, dtype=np.uint64)
        return field.matmul(powers[None], center_bits)[0, : centers.size].reshape(centers.shape)
