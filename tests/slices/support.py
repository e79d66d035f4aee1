"""Batches on the in-memory network, with the reference's results."""

from dataclasses import dataclass

import numpy as np
from msgspec.structs import replace

from coded_kmeans.api.tasks import AssignTask, PrepareTask
from coded_kmeans.coding.lagrange import get_code
from coded_kmeans.fields.prime import PRIME_FIELD
from coded_kmeans.lloyd.assignment import plan_batch
from coded_kmeans.lloyd.layout import ShareLayout, encode_centers, encode_rows
from coded_kmeans.lloyd.parameters import JobParameters
from coded_kmeans.planning.programs import build_program
from tests.support.protocol import Network


@dataclass
class Batch:
    layout: ShareLayout
    rows: np.ndarray
    centers: np.ndarray
    task: AssignTask
    objects: dict

    def prepare_masks(self, network=None, is_compact=False, masks_per_object=2, block_count=None):
        """Make the batch use stored masks, in the format of a batch of `block_count` blocks."""
        group, parameters = self.layout.group, self.layout.parameters
        mask_format = plan_batch(group, parameters, block_count or self.task.block_count).mask_format
        mask_format = replace(mask_format, is_compact=is_compact, masks_per_object=masks_per_object)
        mask_format = mask_format.add_label_masks(group, parameters.cluster_count, parameters.label_bits)
        task = PrepareTask(mask_format, plan_batch(group, parameters, self.task.block_count, mask_format).object_count)
        results = (network or Network(group)).run(lambda group: build_program(group, task))
        names = tuple(next(iter(results.values())))
        for name in names:
            self.objects[name] = {position: outputs[name].tobytes() for position, outputs in results.items()}
        self.task = replace(self.task, masks=names, mask_format=mask_format)

    def run(self, network):
        network.objects = self.objects
        return network.run(lambda group: build_program(group, self.task))

    def check_results(self, results):
        """Assert that all workers' shares are consistent, and decode to the reference's labels and totals."""
        group = self.layout.group
        assert len(results) >= group.quorum
        labels = ((self.rows[:, None] - self.centers) ** 2).sum(axis=2).argmin(axis=1)
        if self.task.needs_labels:
            shares = {position: outputs["labels"].ravel() for position, outputs in results.items()}
            assert np.array_equal(self.layout.decode_labels(shares)[: len(labels)], labels)
        if self.task.needs_totals:
            expected = np.zeros((len(self.centers), self.rows.shape[1] + 1), np.int64)
            np.add.at(expected, labels, np.column_stack([self.rows, np.ones(len(labels), np.int64)]))
            shares = {position: outputs["totals"].ravel() for position, outputs in results.items()}
            code = get_code(PRIME_FIELD, group)
            assert code.is_consistent(shares, group.degree)
            assert (code.decode(shares, group.degree) == expected.ravel().astype(np.uint64)).all()


def create_batch(group, row_count, cluster_count=4, feature_count=2, precision_bits=8, seed=0, **task_options):
    parameters = JobParameters(
        cluster_count=cluster_count,
        iteration_count=1,
        precision_bits=precision_bits,
        lower_bounds=(0.0,) * feature_count,
        upper_bounds=(1.0,) * feature_count,
    )
    generator, layout = np.random.default_rng(seed), ShareLayout(group, parameters)
    rows, centers = (generator.integers(2**precision_bits, size=(n, feature_count)) for n in (row_count, cluster_count))
    objects = {
        name: {position: share.tobytes() for position, share in enumerate(shares)}
        for name, shares in (("rows", encode_rows(rows, group)), ("centers", encode_centers(centers, group)))
    }
    task = AssignTask(parameters, ("rows",), layout.count_blocks(row_count), "centers", True, True)
    return Batch(layout, rows, centers, replace(task, **task_options), objects)
