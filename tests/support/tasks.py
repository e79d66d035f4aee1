"""Runs the production programs of tasks on the in-memory network, with their objects in memory."""

import itertools
import random

import numpy as np

from coded_kmeans.api.tasks import AssignTask, UpdateTask, ValidateTask
from coded_kmeans.lloyd.layout import ShareLayout, encode_centers, encode_rows
from coded_kmeans.lloyd.parameters import JobParameters
from coded_kmeans.lloyd.quantization import quantize_rows
from coded_kmeans.lloyd.release import ReleaseRule
from coded_kmeans.planning.programs import build_program
from tests.support.protocol import NO_FAULTS, Network

TWO_ROW_RULE = ReleaseRule(2, 2)


def create_parameters(cluster_count, feature_count, precision_bits):
    bounds = {"lower_bounds": (0.0,) * feature_count, "upper_bounds": (1.0,) * feature_count}
    return JobParameters(cluster_count=cluster_count, iteration_count=1, precision_bits=precision_bits, **bounds)


class TaskRunner:
    """`objects[name][position]` is a stored share. `configure_network(network)` runs before each attempt."""

    def __init__(self, group, parameters, seed=0, faults=NO_FAULTS):
        self.group, self.parameters, self.faults = group, parameters, faults
        self.layout = ShareLayout(group, parameters)
        self.objects, self.networks = {}, []
        self.configure_network = lambda network: None
        self.run_attempt = Network.run
        self._seeds, self._indexes = random.Random(seed), itertools.count()

    def store_shares(self, shares):
        name = f"object-{next(self._indexes)}"
        self.objects[name] = {position: share.tobytes() for position, share in enumerate(shares)}
        return name

    def store_case(self, case):
        """Return the names of the holders' segments, and that of the initial centers."""
        segments = [encode_rows(quantize_rows(rows, self.parameters, "rows"), self.group) for rows in case.holder_rows]
        centers = encode_centers(quantize_rows(case.job.initial_centers, self.parameters, "centers"), self.group)
        return tuple(map(self.store_shares, segments)), self.store_shares(centers)

    def run_task(self, task, group_count=1):
        """Store the outputs, and return their names by kind, or by the name that the task gives them."""
        network, index = Network(self.group, self._seeds.random(), self.faults, group_count), next(self._indexes)
        network.objects = self.objects
        self.networks.append(network)
        self.configure_network(network)
        results = self.run_attempt(network, lambda group: build_program(group, task))
        names = {kind: f"{kind}-{index}" for outputs in results.values() for kind in outputs}
        for kind, name in names.items():
            self.objects[name] = {
                position % self.group.size: outputs[kind].tobytes() for position, outputs in results.items() if outputs
            }
        return names

    def run_pass(self, segments, centers, needs_totals=True, count_ranges=()):
        block_bytes = self.layout.get_format("rows").byte_count
        block_count = sum(len(next(iter(self.objects[name].values()))) for name in segments) // block_bytes
        return self.run_task(
            AssignTask(self.parameters, segments, block_count, centers, True, needs_totals, count_ranges=count_ranges)
        )

    def run_update(self, totals, centers, release, row_count, rule=TWO_ROW_RULE, **options):
        return self.run_task(UpdateTask(self.parameters, row_count, (totals,), centers, release, rule, **options))

    def run_validation(self, segments, row_counts):
        outputs = tuple(f"validated-{index}" for index in range(len(segments)))
        return self.run_task(ValidateTask(self.parameters, tuple(segments), tuple(row_counts), outputs))

    def decode_labels(self, name, row_counts):
        """Return the labels of each segment."""
        labels = self.layout.decode_labels(self.objects[name])
        starts = np.cumsum([0, *map(self.layout.count_blocks, row_counts)]) * self.group.block_row_count
        return [labels[start:][:row_count] for start, row_count in zip(starts, row_counts, strict=False)]
