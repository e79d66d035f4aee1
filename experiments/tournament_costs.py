"""Counts the payload, the round trips, the memory and the disk of the main job's passes, from the workers' programs.

python -m experiments.tournament_costs
"""

import functools
from unittest import mock

from msgspec.structs import replace

from coded_kmeans.api.tasks import AssignTask, PrepareTask
from coded_kmeans.coding.group import GroupParameters
from coded_kmeans.fields.binary import ROTATION_PERIOD
from coded_kmeans.lloyd.assignment import plan_batch
from coded_kmeans.lloyd.parameters import JobParameters
from coded_kmeans.mpc.masks import comparisons
from coded_kmeans.mpc.masks.format import MaskFormat
from coded_kmeans.mpc.slices.agreement import count_epoch_slices
from coded_kmeans.planning.programs import build_program

GROUP = GroupParameters(150, 15, 15, 2)
PARAMETERS = JobParameters(
    cluster_count=64, iteration_count=20, precision_bits=16, lower_bounds=(0.0,) * 32, upper_bounds=(1.0,) * 32
)
GROUP_ROW_PASS_COUNT = 300_000_000 * (PARAMETERS.iteration_count + 1)
ROUND_TRIP_PRICES = (0, 2**9, 2**10, 2**11, 2**12, 2**13, 2**15)


def count_costs(period_count: int, hides_comparisons: bool) -> dict[str, float]:
    """Return the costs of a batch of one epoch, whose slices fill one mask of `period_count` periods each."""
    mask_format = MaskFormat(PARAMETERS.score_bits, period_count * ROTATION_PERIOD, True)
    mask_format = replace(mask_format, hides_comparisons=hides_comparisons)
    mask_format = mask_format.add_label_masks(GROUP, PARAMETERS.cluster_count, PARAMETERS.label_bits)
    slice_block_count = mask_format.count_units(GROUP) // mask_format.count_block_units(PARAMETERS.cluster_count)
    block_count = count_epoch_slices(GROUP) * slice_block_count
    names = tuple(map(str, range(plan_batch(GROUP, PARAMETERS, block_count, mask_format).object_count)))
    create_task = functools.partial(AssignTask, PARAMETERS, (), block_count, "", mask_format=mask_format, masks=names)
    use = build_program(GROUP, create_task(needs_labels=True, needs_totals=True)).predict_cost()
    preparation = build_program(GROUP, PrepareTask(mask_format, len(names))).predict_cost()
    row_count = block_count * GROUP.block_row_count
    return {
        "pass B/row": use.sent_bytes * GROUP.size / row_count,
        "hops": use.hop_count,
        "batch MiB": use.memory_bytes / 2**20,
        "prepare B/row": preparation.sent_bytes * GROUP.size / row_count,
        "prepare MiB": preparation.memory_bytes / 2**20,
        "disk GB": len(names) * mask_format.estimate_bytes(GROUP) / row_count * GROUP_ROW_PASS_COUNT / 1e9,
    }


def print_costs() -> None:
    for period_count in (1, 2, 4):
        rows = {"binary": count_costs(period_count, hides_comparisons=False)}
        for price in ROUND_TRIP_PRICES:
            with mock.patch.object(comparisons, "ROUND_TRIP_PRICE_BYTES", price):
                rows[f"F_p {price}"] = count_costs(period_count, hides_comparisons=True)
        print(f"{period_count} periods", *(f"{title:>14}" for title in rows["binary"]))
        for name, costs in rows.items():
            print(f"{name:9}", *(f"{value:14,.0f}" for value in costs.values()))


if __name__ == "__main__":
    print_costs()
