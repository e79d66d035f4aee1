import itertools

import pytest

from coded_kmeans.api.config import ClusterConfig
from coded_kmeans.lloyd import assignment
from coded_kmeans.lloyd.layout import ShareLayout
from coded_kmeans.mpc.slices.pads import LOOKAHEAD_EXCHANGE_COUNT
from coded_kmeans.mpc.slices.runner import run_slices
from coded_kmeans.planning import sizing
from tests.support.tasks import create_parameters

PARAMETERS = create_parameters(64, 32, 16)


def create_cluster(group_size, budget_mebibytes):
    return ClusterConfig(
        cluster_id="",
        privacy_threshold=group_size // 10,
        fault_threshold=group_size // 10,
        group_size=group_size,
        group_count=1,
        worker_addresses=tuple(f"worker-{index}:1" for index in range(group_size)),
        coordinator_addresses=(),
        worker_memory_budget_bytes=budget_mebibytes * 2**20,
    )


@pytest.mark.parametrize("budget_mebibytes", [1024, 5120, 8192, 12288])
@pytest.mark.parametrize("group_size", [12, 50, 100, 150])
def test_concurrent_batches_fit_the_budget_with_spare_epochs_and_lookahead_pads(
    monkeypatch, group_size, budget_mebibytes
):
    cluster, programs = create_cluster(group_size, budget_mebibytes), []
    block_limit = sizing.choose_batch_block_limit(cluster, PARAMETERS)

    def record_program(program, outputs):
        programs.append(program)
        return run_slices(program, outputs)

    monkeypatch.setattr(assignment, "run_slices", record_program)
    cost = sizing.predict_batch_cost.__wrapped__(ShareLayout(cluster.group, PARAMETERS), block_limit)
    (program,) = programs
    parts = [part for slot_map in program.pad_layout.row_boundaries for part in program.pad_layout.list_parts(slot_map)]
    epoch_bytes = cluster.group.quorum * sum(part.byte_count for part in parts)
    pad_sizes = [
        sum(part.byte_count for part in (each.reply, *each.dealings)) for each in program.exchanges if each.pads
    ]
    lookahead_bytes = max(sum(pad_sizes[start : start + LOOKAHEAD_EXCHANGE_COUNT]) for start in range(len(pad_sizes)))
    batch_bytes = cost.memory_bytes + epoch_bytes + program.slice_count * lookahead_bytes // 2
    assert sizing.BATCHES_IN_FLIGHT * batch_bytes + sizing.RESERVED_MEMORY_BYTES <= cluster.worker_memory_budget_bytes


def test_batch_of_the_run_on_150_machines_keeps_its_size():
    assert sizing.choose_batch_block_limit(create_cluster(150, 12288), PARAMETERS) == 151_680


def test_batch_size_has_no_step_of_a_factor_of_two():
    """The rotation code fills an epoch of 150 workers only with multiples of 7.9 million rows."""
    limits = [sizing.choose_batch_block_limit(create_cluster(150, each), PARAMETERS) for each in range(4096, 6145, 256)]
    assert limits == sorted(limits) and max(larger / smaller for smaller, larger in itertools.pairwise(limits)) < 1.3
