"""Slices whose anchors and leaders a test chooses, and defects that several audits plant in them."""

from dataclasses import dataclass
from unittest import mock

from coded_kmeans.fields.binary import BINARY_FIELD
from coded_kmeans.fields.prime import PRIME_FIELD
from coded_kmeans.mpc.primitives.evaluator import reembed_slots
from coded_kmeans.mpc.runtime.messages import build_bitmap, decode_bitmap
from coded_kmeans.mpc.runtime.session import PREFIX_BYTES
from coded_kmeans.mpc.slices.agreement import SliceReport
from coded_kmeans.mpc.slices.messages import REPLY, RunSchedule, RunSelection
from coded_kmeans.mpc.slices.pads import PadLayout, count_anchor_sets
from coded_kmeans.mpc.slices.primitives import reshare
from coded_kmeans.mpc.slices.program import SliceProgram
from coded_kmeans.mpc.slices.runner import run_slices
from coded_kmeans.worker.pair_keys import PairKeys
from tests.support.audit import RankTest
from tests.support.protocol import Input, Network, bind_function
from tests.support.scenarios import create_inputs


@dataclass(frozen=True)
class Script:
    """The arbiter's choices. Without `anchors`, the first positions form the sets. Every run is completed."""

    runs: tuple
    """The (epoch, leader, slice index) of each run."""
    late_positions: tuple = ()
    anchors: tuple = ()
    absent_positions: tuple = ()
    """Their replies count as received in the audit, but no leader uses them."""

    @property
    def slice_count(self):
        return len({slice_index for *_, slice_index in self.runs})


def list_runs(*leaders):
    """Return one run for each of `leaders`, of a slice of its own. A repeated leader uses the next epoch."""
    return tuple((leaders[:index].count(leader), leader, index) for index, leader in enumerate(leaders))


class ScriptedAgreement:
    def __init__(self, script, group, step):
        self._script, self._group, self._step, self._reports = script, group, step, {}
        self._decisions = self._generate_decisions()

    def record_report(self, position, report):
        self._reports[position] = report

    def decide(self, now, responsive):
        return next(self._decisions)

    def _generate_decisions(self):
        script, group, reports = self._script, self._group, self._reports.values()
        epochs = sorted({epoch for epoch, *_ in script.runs})
        runs = {epoch * group.size + leader: slice_index for epoch, leader, slice_index in script.runs}
        anchors = script.anchors or tuple(range(count_anchor_sets(group) * group.privacy_threshold))
        while len(reports) < group.size:
            yield None
        yield RunSchedule(self._step, dict.fromkeys(epochs, script.late_positions), {}, {}, ())
        everybody = build_bitmap(range(group.size))
        while any(decode_bitmap(report.dealers.get(epoch, b"")) != everybody for report in reports for epoch in epochs):
            yield None
        agreed_epochs = dict.fromkeys(epochs, anchors)
        while not all(report.has_inputs for report in reports):  # An early batch agrees before it has its centers.
            yield RunSchedule(self._step, {}, agreed_epochs, {}, ()) if agreed_epochs else None
            agreed_epochs = {}
        yield RunSchedule(self._step, {}, agreed_epochs, runs, ())
        while sum(decode_bitmap(report.results) == build_bitmap(runs) for report in reports) < group.quorum:
            yield None
        run_ids = {slice_index: run_id for run_id, slice_index in runs.items()}
        yield RunSelection(self._step, tuple(run_ids[index] for index in sorted(run_ids)))


def patch_agreement(script, report_type=SliceReport):
    """Return a context in which the arbiter follows `script`."""
    return mock.patch.object(
        report_type, "create_agreement", lambda report, group, *_: ScriptedAgreement(script, group, report.step)
    )


def is_reply(message):
    return message.frame_header is not None and message.frame_header.flags == REPLY


def create_network(group, script):
    def drop_replies(message):
        return None if message.sender in script.absent_positions and is_reply(message) else message.payload

    network = Network(group)
    network.intercept_message = drop_replies
    return network


def bind_slices(function, inputs):
    """Return the builder of a program that applies `function` to each row of `inputs`, in a slice of its own."""

    def run_rows(values):
        program = SliceProgram(values.program, len(values))
        outputs = function(program.load_rows(values)[0])
        return run_slices(program, outputs if isinstance(outputs, list) else [outputs])

    return bind_function(run_rows, inputs)


def reshare_product(values):
    """Reshare with the slot map that a product in the field of `values` needs."""
    return reshare(values, reembed_slots) if values.field is BINARY_FIELD else reshare(values)


def reshare_each(values):
    """Reshare each polynomial in a step of its own."""
    return [reshare_product(values[index : index + 1]) for index in range(len(values))]


def create_slice_inputs(field, group, coalition, slice_count, count, variant):
    """Return an Input of `count` secret polynomials of the product degree per slice."""
    shares = create_inputs(field, group, coalition, group.product_degree, slice_count * count, variant)
    return Input(shares.reshape(group.size, slice_count, count), group.product_degree)


def measure_slice_leak(group, coalition, script, function=reshare_product, count=1, field=PRIME_FIELD):
    def run_scenario(recorder, variant):
        inputs = create_slice_inputs(field, group, coalition, script.slice_count, count, variant)
        assert len(recorder.run_attempt(create_network(group, script), bind_slices(function, inputs))) == group.size

    with patch_agreement(script):
        return RankTest(run_scenario, coalition).measure_leak(field)


def change_seed_tags(monkeypatch, change_suffix):
    """Derive every seed from `change_suffix` of its tag's hop or frame header."""
    for name in ("create_seed", "derive_seed"):
        compute_seed = getattr(PairKeys, name)

        def compute_changed_seed(keys, plan, dealer, receiver, tag, compute_seed=compute_seed):
            return compute_seed(keys, plan, dealer, receiver, tag[:PREFIX_BYTES] + change_suffix(tag[PREFIX_BYTES:]))

        monkeypatch.setattr(PairKeys, name, compute_changed_seed)


def set_pad_degree(monkeypatch, degree):
    def list_lower_parts(layout, slot_map):
        pads, *mapped_pads = list_parts(layout, slot_map)
        return [pads._replace(degree=degree), *mapped_pads]

    list_parts = PadLayout.list_parts
    monkeypatch.setattr(PadLayout, "list_parts", list_lower_parts)


def skip_mask_circuits(monkeypatch):
    """Omit the adders, the subtraction and the XORs. They are reshares, and would only lengthen the executions."""

    def select_wires(circuit, words, *_):
        reshare_product(words[:1, :1] * 0)  # A slice needs at least one step with pads.
        return words.reshape(-1, words.shape[-1])[: len(circuit.outputs)]

    monkeypatch.setattr("coded_kmeans.mpc.masks.values.evaluate_circuit", select_wires)
    monkeypatch.setattr("tests.masks.support.evaluate_circuit", select_wires)
    monkeypatch.setattr("coded_kmeans.mpc.masks.labels.add_coordinate_bits", lambda code, bits, _: bits)
    monkeypatch.setattr("coded_kmeans.mpc.masks.labels.reshare", lambda products: products)
