"""A rank test from one execution, for groups that are too large for the one execution per dimension of audit.py.

A linear step applies one map `view = A inputs + B randomness` to each column of its messages, so columns are samples.
The first columns have zero inputs, and span the image of B. The step is private if the others add no dimension to it.

The full image of B has thousands of dimensions, so every dealt polynomial is drawn from the span of a few `directions`
that vanish at the coalition. A part of the image of B that contains `A inputs` proves as much as the whole. The inputs
are products of random vectors. The private inputs form a subspace, and a proper one contains such a product with
probability at most 2 / p over F_p, and 3 / 4 over F_2: there a leak of few dimensions can be missed.
"""

from unittest import mock

import numpy as np

from coded_kmeans.coding.lagrange import get_code
from coded_kmeans.fields.random import RandomStream
from coded_kmeans.mpc.conversion.pivot_agreement import PivotReport, Roles
from coded_kmeans.mpc.runtime import dealing
from coded_kmeans.mpc.runtime.leader_load import LeaderLoad
from coded_kmeans.mpc.runtime.messages import build_bitmap
from coded_kmeans.mpc.slices import leader
from tests.support.echelon import create_basis
from tests.support.protocol import CURRENT_POSITION, Network
from tests.support.sharing import interpolate_shares

INPUT_COLUMN_COUNT = 16
"""The last columns of an execution. All others have zero inputs."""


def predict_owners(group, code):
    """Return owners[instance, coordinate], if all workers deal and reach the conversion in the order of positions."""
    roles, dealers = Roles(code.instance_count, len(code.pivots), len(code.free_coordinates)), range(group.quorum)
    agreement = PivotReport(0, roles, ()).create_agreement(group, dealers, LeaderLoad())
    for position in range(group.size):
        agreement.record_report(position, PivotReport(0, roles, ()))
    owners = np.empty((code.instance_count, code.length), int)
    owners[:, code.pivots] = np.reshape(agreement.decide(0, build_bitmap(range(group.size))).owners, (len(owners), -1))
    owners[:, code.free_coordinates] = [roles.get_free_owners(dealers, instance) for instance in range(len(owners))]
    return owners


class ColumnAudit:
    """Colluders' own dealings are zero, and so are their shares of all others: differences to what they know."""

    def __init__(self, field, group, coalition, column_count, column_size=1, group_count=1):
        """A column has `column_size` elements. Receivers in a second group have positions from n."""
        self.field, self.group, self.coalition = field, group, coalition
        self.column_count, self.column_size = column_count, column_size
        self.network = Network(group, group_count=group_count)
        self.generator = np.random.default_rng(0)
        self.directions = []
        """Shares[worker] of polynomials. A dealing of uniform polynomials combines them with prime-field factors."""
        self.directions_by_degree = {}
        """They replace `directions` in the dealings of that degree."""
        self.secret_direction = None
        """The random bytes[slot] from which a dealer derives a column's secrets, times a random bit."""
        self._zero_points = [position for position in coalition if position < group.size][: group.privacy_threshold]
        self._streams = {}

    def create_polynomial(self, degree, secrets=()):
        """Return shares[worker] of a random polynomial that is zero at the first T colluders."""
        fixed_values = dict.fromkeys(self._zero_points, 0) | dict(enumerate(secrets, self.group.size))
        return interpolate_shares(self.field, self.group, degree, fixed_values, self.generator)

    def sample_factors(self, *shape):
        return self.generator.integers(self.field.characteristic, size=shape, dtype=self.field.dtype)

    def create_inputs(self, polynomial, factors):
        """Return shares[worker, row, :] of `polynomial` times factors[row, input column, element], by broadcasting."""
        columns = np.zeros((len(factors), self.column_count, self.column_size), self.field.dtype)
        columns[:, -INPUT_COLUMN_COUNT:] = factors
        return self.field.multiply(polynomial[:, None, None], columns.reshape(len(factors), -1))

    def _choose_shares(self, dealer, part, secrets):
        code = get_code(part.field, self.group)
        if secrets is not None:
            slots = part.get_slots(self.group)
            rows = [*secrets[slots], *np.zeros((len(self._zero_points), part.element_count), part.field.dtype)]
            return code.evaluate((*code.slot_points[slots], *self._zero_points), code.worker_points, np.array(rows))
        if dealer in self.coalition or part.field is not self.field or not self.directions:
            return np.zeros((self.group.size, part.element_count), part.field.dtype)
        directions = self.directions_by_degree.get(part.degree, self.directions)
        factors = self.sample_factors(len(directions), part.element_count)
        return part.field.matmul(np.column_stack(directions), factors)

    def _read_stream(self, stream, byte_count):
        if stream.seed is None:
            bits = self.sample_factors(byte_count // self.group.slot_count)
            return np.outer(self.secret_direction, bits * (CURRENT_POSITION.get() not in self.coalition)).ravel()
        if stream.seed not in self._streams:  # A public challenge, of a check that follows the audited step.
            return np.zeros(byte_count, np.uint8)
        stream.offset += byte_count
        return self._streams[stream.seed][stream.offset - byte_count : stream.offset].copy()

    def run(self, build_program):
        """Run the production code, with the production seeds. Only the bytes that a seed expands to are chosen."""
        compute_shares = dealing.compute_shares

        def deal_chosen_shares(group, part, seeds, secrets, *options):
            shares = self._choose_shares(CURRENT_POSITION.get(), part, secrets)
            for receiver, seed in seeds.items():
                assert seed not in self._streams
                self._streams[seed] = shares[receiver].view(np.uint8).copy()
            return compute_shares(group, part, seeds, secrets, *options)

        def initialize_stream(stream, seed=None, offset=0):
            stream.seed, stream.offset = seed, offset

        with (
            mock.patch.object(dealing, "compute_shares", deal_chosen_shares),
            mock.patch.object(leader, "compute_shares", deal_chosen_shares),
            mock.patch.object(RandomStream, "__init__", initialize_stream),
            mock.patch.object(RandomStream, "read", lambda stream, count: self._read_stream(stream, count)),
        ):
            return self.network.run(build_program)

    def run_opening(self, build_program, code):
        """Run a conversion up to its pivot decision, with the owners of `predict_owners`. Later steps are reshares."""
        self.network.should_suspend = lambda message: message.conversion_count > 0
        self.run(build_program)
        deal, assignment = self.network.decisions[:2]
        assert deal.dealers == tuple(range(self.group.quorum))
        assert list(assignment.owners) == predict_owners(self.group, code)[:, code.pivots].ravel().tolist()

    def list_messages(self, receivers, hop=None):
        """Return what `receivers` get from others: everything, or one `hop` of the operations."""
        return [
            message
            for message in self.network.messages
            if message.receiver in receivers and message.sender not in receivers
            if hop is None or (message.stage != "deal" and message.tag[-1] == hop)
        ]

    def expand_seed(self, seed):
        return self._streams[seed]

    def read_message(self, message):
        """Return the bytes of the payload, or those that it is the seed of."""
        return self._streams.get(message.payload, np.frombuffer(message.payload, np.uint8))

    def measure_leak(self, receivers=None, hop=None):
        """Return the dimensions that the input columns add to the view of `receivers`, by default the coalition."""
        parts, shape = [], (-1, self.column_count, self.column_size)
        for message in self.list_messages(set(receivers or self.coalition), hop):
            if (content := self.read_message(message)).any():
                assert message.stage != "deal", "a dealing of the directions must be zero at the coalition"
                parts.append(content.view(self.field.dtype).reshape(shape))
        return self.count_input_dimensions(np.concatenate(parts).swapaxes(0, 1))

    def count_input_dimensions(self, columns):
        """Return the dimensions that the input columns add to the span of the other columns[column, ...] of a view."""
        basis = create_basis(self.field)
        is_new = [basis.add_vector(self.field.subtract(column, columns[0])) for column in columns[1:]]
        assert not any(is_new[-2 * INPUT_COLUMN_COUNT : -INPUT_COLUMN_COUNT]), "too few columns to span the randomness"
        return sum(is_new[-INPUT_COLUMN_COUNT:])
