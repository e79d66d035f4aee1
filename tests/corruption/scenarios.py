"""The scenario of each kind of task, including those that make or use stored masks."""

import functools

import numpy as np
from msgspec.structs import replace

from coded_kmeans.api.tasks import PrepareTask
from coded_kmeans.coding.group import LANE_COUNT
from coded_kmeans.coding.lagrange import get_code
from coded_kmeans.coding.rmfe import ONES
from coded_kmeans.fields.binary import BINARY_FIELD
from coded_kmeans.fields.prime import PRIME_FIELD
from coded_kmeans.lloyd.assignment import plan_batch
from coded_kmeans.mpc.masks.format import count_leader_slices
from coded_kmeans.mpc.masks.labels import convert_with_label_masks
from coded_kmeans.mpc.masks.storage import load_stored_masks
from coded_kmeans.mpc.primitives.sources import encode_constant
from coded_kmeans.mpc.runtime.program import Program, concatenate
from coded_kmeans.mpc.runtime.session import ProtocolError
from coded_kmeans.mpc.slices.primitives import reshare
from coded_kmeans.mpc.slices.program import SliceProgram
from coded_kmeans.mpc.slices.runner import run_slices
from coded_kmeans.planning.programs import build_program
from tests.corruption.attempts import CLUSTER_COUNT, Scenario
from tests.masks.support import convert_with_value_masks
from tests.support.protocol import Faults, Network

SINGLE_WORKER_KINDS = ("triple-product assign", "stored-mask assign", "prepare", "leader-mask assign", "leader prepare")
"""The first worker has every role in which they differ from "assign"."""
SLICED_KINDS = ("assign", *SINGLE_WORKER_KINDS, "compact-mask assign", "validate")
TASK_KINDS = (*SLICED_KINDS, "update", "transfer", "repair", "binary repair")


def create_preparation(group, task, kind):
    """Return the task that prepares the masks of the assignment `task`."""
    mask_format = plan_batch(group, task.parameters, task.block_count).mask_format
    mask_format = replace(mask_format, serves_one_leader="leader" in kind, is_compact="compact" in kind)
    mask_format = mask_format.add_label_masks(group, CLUSTER_COUNT, task.parameters.label_bits)
    return PrepareTask(mask_format, plan_batch(group, task.parameters, task.block_count, mask_format).object_count)


class StoredMaskScenario(Scenario):
    def _create_task(self):
        super()._create_task()
        preparation = create_preparation(self.group, self.task, self.kind)
        results = Network(self.group).run(lambda group: build_program(group, preparation))
        for name in results[0]:
            self.objects[name] = {position: outputs[name].tobytes() for position, outputs in results.items()}
        self.task = replace(self.task, masks=tuple(results[0]), mask_format=preparation.mask_format)


def convert_zeros(zeros, masks, _scale):
    return convert_with_value_masks(zeros, masks), []


def compare_with_zero(zeros, masks, scale):
    """Compare 0 with 0, and -1 with 0. Return bits and a list of values that are zero if both results are right."""
    zeros = zeros.reshape(-1)
    is_tie_lower, tie_minima = masks.compare_values(zeros, zeros, needs_minima=True)
    is_lower, minima = masks.compare_values(zeros, zeros - scale, needs_minima=True)
    return concatenate([is_tie_lower, is_lower + ONES]), [reshare(tie_minima), reshare(minima + scale)]


class PreparationScenario(Scenario):
    """Masks are random, so they are right if they convert zeros to zeros in both directions."""

    def _create_task(self):
        self.task = create_preparation(self.group, get_scenario(self.group, "assign", self.down_count).task, self.kind)
        self.objects, self.expected = {}, dict.fromkeys(self._build_program(self.group).outputs)

    def _build_conversions(self, slice_count, group):
        batch, mask_format = Program(group), self.task.mask_format
        schedule = "single epoch" if mask_format.serves_one_leader else "any leader"
        program = SliceProgram(batch, slice_count, schedule=schedule)
        has_labels = slice_count <= count_leader_slices(group) or not mask_format.serves_one_leader
        value_masks, label_masks = load_stored_masks(program, mask_format, list(self.expected), 1, has_labels)
        values = program.load_whole(encode_constant(batch, PRIME_FIELD, 0, mask_format.count_units(group), LANE_COUNT))
        test_masks = compare_with_zero if mask_format.serves_one_leader else convert_zeros
        labels = program.load_whole(encode_constant(batch, BINARY_FIELD, 0, mask_format.label_unit_count))
        bits, minima = test_masks(values, value_masks, mask_format.scale)
        outputs = [
            bits,
            concatenate([*([reshare(convert_with_label_masks(labels, label_masks))] if has_labels else []), *minima]),
        ]
        batch.outputs = dict(zip([BINARY_FIELD.name, PRIME_FIELD.name], run_slices(program, outputs), strict=True))
        return batch

    def is_exact(self, attempt):
        positions = {position for position, outputs in attempt.outputs.items() if outputs}
        if len(positions) < self.group.quorum:  # No attempt can use the masks.
            return True
        if attempt is not self.reference and all(
            outputs == self.reference.outputs[position] for position, outputs in attempt.outputs.items()
        ):
            return True
        if self.task.mask_format.serves_one_leader:  # Every slice's label masks are used, and every leader's mask.
            slice_counts = {count_leader_slices(self.group), len(positions)}
        else:
            slice_counts = {len(self.expected)}
        return all(self._converts_zeros(attempt, positions, slice_count) for slice_count in slice_counts)

    def _converts_zeros(self, attempt, positions, slice_count):
        absent_positions = frozenset(range(self.group.size)) - positions
        network = Network(self.group, faults=Faults(stopped_positions=absent_positions))
        network.objects = {name: self._collect_shares(attempt, name) for name in self.expected}
        try:
            results = network.run(functools.partial(self._build_conversions, slice_count))
        except ProtocolError:
            return False
        for field in (BINARY_FIELD, PRIME_FIELD):
            code = get_code(field, self.group)
            shares = {position: outputs[field.name].ravel() for position, outputs in results.items()}
            if not code.is_consistent(shares, self.group.degree) or np.any(code.decode(shares, self.group.degree)):
                return False
        return True


@functools.cache
def _get_scenario(group, kind, *arguments):
    scenario_type = PreparationScenario if "prepare" in kind else StoredMaskScenario if "mask" in kind else Scenario
    return scenario_type(group, kind, *arguments)


def get_scenario(group, kind, down_count, max_delay_ticks=2):
    return _get_scenario(group, kind, down_count, max_delay_ticks)
