"""Stored results in one group, and the task that transfers them to a group with other parameters."""

import numpy as np

from coded_kmeans.api.tasks import ResultPart, ResultTransferTask
from coded_kmeans.coding.group import LANE_COUNT
from coded_kmeans.coding.lagrange import get_code
from coded_kmeans.coding.rmfe import EMBED
from coded_kmeans.fields.binary import BINARY_FIELD
from coded_kmeans.fields.prime import PRIME, PRIME_FIELD
from coded_kmeans.lloyd.layout import ShareLayout, encode_centers
from coded_kmeans.planning.programs import build_program
from tests.support.protocol import NO_FAULTS, Network
from tests.support.sharing import embed_bits, share_secrets
from tests.support.tasks import create_parameters

PARAMETERS = create_parameters(cluster_count=5, feature_count=3, precision_bits=8)


def list_receivers(source, target, common_positions=()):
    """Return the position of each point of `target`. Its last points are the `common_positions` of `source`."""
    return (*range(source.size, source.size + target.size - len(common_positions)), *common_positions)


def create_network(source, receivers, seed=0, faults=NO_FAULTS):
    return Network(source, seed, faults, 1, max(source.size, max(receivers) + 1))


def pad_labels(layout, segments):
    return np.concatenate([np.pad(labels, (0, -len(labels) % layout.group.block_row_count)) for labels in segments])


def encode_labels(layout, segments, generator):
    """Return shares[worker, bit, block] of the labels of `segments`."""
    labels = pad_labels(layout, segments).reshape(-1, LANE_COUNT, layout.group.slot_count).transpose(2, 0, 1)
    bits = labels[:, None] >> np.arange(layout.parameters.label_bits)[:, None, None] & 1
    return share_secrets(BINARY_FIELD, layout.group, layout.group.degree, embed_bits(bits), generator)


class StoredResults:
    """Random labels of batches whose segments have `batch_row_counts`, or else centers, a release and counts."""

    def __init__(self, source, target, receivers, batch_row_counts=(), seed=0):
        self.source, self.target = (ShareLayout(group, PARAMETERS) for group in (source, target))
        self.receivers, self.objects, self.expected, parts = receivers, {}, {}, []
        generator = np.random.default_rng(seed)
        for index, row_counts in enumerate(batch_row_counts):
            segments = [generator.integers(PARAMETERS.cluster_count, size=count) for count in row_counts]
            parts.append(ResultPart("labels", f"labels-{index}", f"new labels-{index}-", tuple(row_counts)))
            self._store_part(parts[-1], encode_labels(self.source, segments, generator))
            self.expected[parts[-1].output_prefix] = pad_labels(self.target, segments)
        for kind in () if batch_row_counts else ("centers", "release", "counts"):
            values = generator.integers(256, size=self.source.get_format(kind).shape)
            parts.append(ResultPart(kind, kind, f"new {kind}-"))
            self._store_part(parts[-1], encode_centers(values, source))
            self.expected[parts[-1].output_prefix] = values.ravel()
        self.task = ResultTransferTask(PARAMETERS, tuple(parts), target, receivers)

    def _store_part(self, part, shares):
        self.objects[part.input] = {position: share.tobytes() for position, share in enumerate(shares)}

    def build_program(self, group):
        return build_program(group, self.task, lambda kind: f"{kind}-")

    def run_transfer(self, seed=0, faults=NO_FAULTS):
        """Return the new shares by name and by point of the target."""
        network = create_network(self.source.group, self.receivers, seed, faults)
        network.objects = self.objects
        results = network.run(self.build_program)
        assert not any(outputs for position, outputs in results.items() if position not in self.receivers)
        return {name: self.collect_shares(results, name) for name in self.expected}

    def collect_shares(self, results, name):
        return {
            self.receivers.index(position): bytes(outputs[name])
            for position, outputs in results.items()
            if name in outputs
        }

    def has_plaintext(self, name, shares):
        """Return whether `shares` decode to the expected values, in the layout of a job of the target."""
        group = self.target.group
        code = get_code(BINARY_FIELD if "labels" in name else PRIME_FIELD, group)
        if not code.is_consistent(shares, group.degree):
            return False
        secrets = code.decode(shares, group.degree)
        if code.field is BINARY_FIELD:
            labels = self.target.decode_labels(shares)
            return np.isin(secrets, EMBED).all() and np.array_equal(labels, self.expected[name])
        is_canonical = all((np.frombuffer(share, np.uint64) < PRIME).all() for share in shares.values())
        return is_canonical and (secrets == self.expected[name].astype(np.uint64)).all()
