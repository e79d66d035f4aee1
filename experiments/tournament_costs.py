"""Counts the payload, the round trips, the memory and the disk of the main job's passes, from the workers' programs.

python -m experiments.tournament_costs
"""

import itertools
from unittest import mock

from msgspec.structs import replace

from coded_kmeans.api.frames import MESSAGE_OVERHEAD_BYTES
from coded_kmeans.api.tasks import AssignTask, PrepareTask
from coded_kmeans.coding.group import GroupParameters
from coded_kmeans.fields.binary import ROTATION_PERIOD
from coded_kmeans.lloyd.assignment import plan_batch
from coded_kmeans.lloyd.parameters import JobParameters
from coded_kmeans.mpc.masks import comparisons
from coded_kmeans.mpc.masks.format import MaskFormat, count_leader_slices
from coded_kmeans.mpc.slices.agreement import count_epoch_slices
from coded_kmeans.planning.programs import build_program

MAIN_GROUP = GroupParameters(150, 15, 15, 2)
GROUPS = MAIN_GROUP, GroupParameters(150, 15, 23, 2)
PARAMETERS = JobParameters(
    cluster_count=64, iteration_count=20, precision_bits=16, lower_bounds=(0.0,) * 32, upper_bounds=(1.0,) * 32
)
GROUP_ROW_PASS_COUNT = 300_000_000 * (PARAMETERS.iteration_count + 1)
ROUND_TRIP_PRICES = (0, 2**11, 2**15)


def create_batch(group: GroupParameters, period_count: int, form: str) -> AssignTask:
    """Return a batch of one epoch, whose slices fill `period_count` periods of the code each."""
    is_leader_form = form == "leader"
    mask_format = MaskFormat(PARAMETERS.score_bits, (1 if is_leader_form else period_count) * ROTATION_PERIOD, True)
    mask_format = replace(mask_format, serves_one_leader=is_leader_form)
    mask_format = mask_format.add_label_masks(group, PARAMETERS.cluster_count, PARAMETERS.label_bits)
    unit_count = period_count * ROTATION_PERIOD * len(mask_format.get_code(group).pivots)
    slice_count = count_leader_slices(group) if is_leader_form else count_epoch_slices(group)
    block_count = slice_count * (unit_count // mask_format.count_block_units(PARAMETERS.cluster_count))
    names = tuple(map(str, range(plan_batch(group, PARAMETERS, block_count, mask_format).object_count)))
    return AssignTask(PARAMETERS, (), block_count, "", True, True, mask_format=mask_format, masks=names)


def count_costs(group: GroupParameters, period_count: int, form: str) -> dict[str, float]:
    task = create_batch(group, period_count, form)
    use, mask_format, names = build_program(group, task).predict_cost(), task.mask_format, task.masks
    assert mask_format is not None
    attempt_count = len(names) if mask_format.serves_one_leader else 1
    preparation = build_program(group, PrepareTask(mask_format, len(names) // attempt_count)).predict_cost()
    row_count = task.block_count * group.block_row_count
    return {
        "pass B/row": use.sent_bytes * group.size / row_count,
        "frames B/row": use.message_count * MESSAGE_OVERHEAD_BYTES * group.size / row_count,
        "hops": use.hop_count,
        "batch MiB": use.memory_bytes / 2**20,
        "prepare B/row": attempt_count * preparation.sent_bytes * group.size / row_count,
        "prepare MiB": preparation.memory_bytes / 2**20,
        "disk GB": len(names) * mask_format.estimate_bytes(group) / row_count * GROUP_ROW_PASS_COUNT / 1e9,
    }


def print_costs() -> None:
    for group, period_count in itertools.product(GROUPS, (1, 3, 4)):
        rows = {"value": count_costs(group, period_count, "value")}
        for price in ROUND_TRIP_PRICES:
            with mock.patch.object(comparisons, "ROUND_TRIP_PRICE_BYTES", price):
                rows[f"leader {price}"] = count_costs(group, period_count, "leader")
        print(f"S = {group.fault_threshold}, {period_count} periods", *(f"{title:>14}" for title in rows["value"]))
        for name, costs in rows.items():
            print(f"{name:17}", *(f"{value:14,.0f}" for value in costs.values()))


if __name__ == "__main__":
    print_costs()
