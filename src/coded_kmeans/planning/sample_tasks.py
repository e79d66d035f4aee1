"""The division of the ordering and the packing of a sample into tasks of bounded size."""

import itertools
import math
from collections.abc import Iterable, Sequence

from msgspec.structs import replace

from coded_kmeans.api.tasks import OrderTask, PackTask, SampledRows
from coded_kmeans.lloyd.layout import ShareLayout
from coded_kmeans.lloyd.seeding.plan import SeedingPlan, list_tied_uploads
from coded_kmeans.lloyd.seeding.rounds import get_sample_format
from coded_kmeans.planning.seeding import choose_order_fraction, choose_pack_column_count, choose_pair_count

ORDER_PAIR_COUNT = 256
"""One task sorts several runs of equally long uploads while they have at most this many pairs in total."""

Ranges = Sequence[tuple[int, int]]


def _count_rows(ranges: Iterable[tuple[int, int]]) -> int:
    return sum(end - start for start, end in ranges)


def _group_runs(runs: Sequence[range]) -> list[list[range]]:
    groups: list[list[range]] = []
    for run in runs:
        if not groups or sum(math.comb(len(each), 2) for each in (*groups[-1], run)) > ORDER_PAIR_COUNT:
            groups.append([])
        groups[-1].append(run)
    return groups


class SampleTasks:
    """`upload_ranges` locate each upload's rows in the outputs of the SampleTasks. `upload_row_counts` must ascend."""

    def __init__(
        self,
        layout: ShareLayout,
        upload_row_counts: Sequence[int],
        upload_ranges: Sequence[Ranges],
        batch_block_limit: int,
    ) -> None:
        self.plan = SeedingPlan(layout.parameters, sum(map(_count_rows, upload_ranges)))
        self._upload_ranges, self._run_groups = upload_ranges, _group_runs(list_tied_uploads(upload_row_counts))
        columns = range(get_sample_format(layout.group, self.plan).shape[1])
        step = choose_pack_column_count(layout, self.plan, batch_block_limit)
        self.pack_columns = [columns[start : start + step] for start in columns[::step]]
        self.order_fraction = choose_order_fraction(layout, self.plan, batch_block_limit)
        self.compared_pairs: list[tuple[int, range]] = []
        """For each task that only compares: the index of the task that sorts its run, and its pairs."""
        for index, (run, *other_runs) in enumerate(self._run_groups):
            if layout.parameters.seeding_version > 1 and not other_runs:
                pair_count = choose_pair_count(layout, _count_rows(upload_ranges[run.start]), batch_block_limit)
                starts = range(0, math.comb(len(run), 2), pair_count)
                self.compared_pairs += [(index, range(*bounds)) for bounds in itertools.pairwise(starts)]

    def _list_tied_ranges(self, task_index: int) -> tuple[tuple[int, int], ...]:
        uploads = itertools.chain(*self._run_groups[task_index])
        return tuple(part for upload in uploads for part in self._upload_ranges[upload])

    def _list_unsplit_tasks(self, extracted_names: tuple[str, ...]) -> list[OrderTask]:
        return [
            OrderTask(
                self.plan.parameters,
                SampledRows(extracted_names, self.plan.row_count, self._list_tied_ranges(index)),
                tuple((len(run), _count_rows(self._upload_ranges[run.start])) for run in runs),
            )
            for index, runs in enumerate(self._run_groups)
        ]

    def list_compare_tasks(self, extracted_names: tuple[str, ...]) -> list[OrderTask]:
        tasks = self._list_unsplit_tasks(extracted_names)
        return [
            replace(tasks[index], first_pair=pairs.start, end_pair=pairs.stop) for index, pairs in self.compared_pairs
        ]

    def list_order_tasks(
        self, extracted_names: tuple[str, ...], compared_names: Sequence[Sequence[str]]
    ) -> list[OrderTask]:
        """`compared_names` has the outputs of each task that only compares."""
        tasks = self._list_unsplit_tasks(extracted_names)
        for (index, pairs), names in zip(self.compared_pairs, compared_names, strict=True):
            tasks[index] = replace(tasks[index], first_pair=pairs.stop, comparisons=(*tasks[index].comparisons, *names))
        return tasks

    def list_pack_tasks(self, extracted_names: tuple[str, ...], ordered_names: tuple[str, ...]) -> list[PackTask]:
        ranges, end = list(self._upload_ranges), self.plan.row_count
        for upload in itertools.chain(*itertools.chain(*self._run_groups)):
            ranges[upload] = [(end, end := end + _count_rows(ranges[upload]))]
        rows = SampledRows(extracted_names + ordered_names, end, tuple(itertools.chain(*ranges)))
        return [PackTask(self.plan.parameters, rows, each.start, each.stop) for each in self.pack_columns]
