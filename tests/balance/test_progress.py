"""The tasks of a job with copied batches, as a pure function of its records."""

from dataclasses import replace
from itertools import chain

import numpy as np
import pytest
from hypothesis import given, settings
from hypothesis import strategies as st
from msgspec import structs

from coded_kmeans.api.config import ClusterConfig
from coded_kmeans.api.records import Commit, JobRecord, Manifest
from coded_kmeans.api.requests import Segment
from coded_kmeans.api.tasks import TransferTask
from coded_kmeans.client.job_file import JobSpec
from coded_kmeans.coordinator.scheduling.mover import list_transfer_parts, list_useful_moves
from coded_kmeans.coordinator.state.catalog import BatchCopy, TaskKey, TaskResult
from coded_kmeans.coordinator.state.progress import JobProgress
from coded_kmeans.lloyd.layout import ShareLayout
from coded_kmeans.net.interface import MAXIMUM_PAYLOAD_BYTES
from coded_kmeans.planning.programs import build_program
from coded_kmeans.planning.sizing import RESERVED_MEMORY_BYTES, choose_batch_block_limit, choose_segment_block_count
from tests.starts.support import create_job

JOB_ID = "0" * 16
PARAMETERS = JobSpec.create(initial_centers=np.eye(2), lower_bounds=0, upper_bounds=1, iteration_count=1).parameters


def create_progress(batch_counts, copy_groups=None, surplus_count=2):
    """Each batch has one row. `copy_groups` maps a batch index to the index of the group with its copy."""
    addresses = tuple(f"worker-{index}:1" for index in range(6 * len(batch_counts)))
    cluster = ClusterConfig(
        cluster_id="test",
        privacy_threshold=1,
        fault_threshold=1,
        group_size=6,
        group_count=len(batch_counts),
        worker_addresses=addresses,
        coordinator_addresses=("coordinator:1",),
    )
    groups = [index for index, count in enumerate(batch_counts) for _ in range(count)]
    segments = tuple(Segment(f"rows-{index}", group_index, 1) for index, group_index in enumerate(groups))
    job = JobRecord(
        job_id=JOB_ID,
        parameters=PARAMETERS,
        initial_centers=tuple(f"centers-{index}" for index in range(len(batch_counts))),
        segment_row_count=1,
        batch_block_limit=1,
        cutoff=None,
        created_at=0.0,
        state="running",
        row_count=len(segments),
        batch_sizes=tuple((1,) * count for count in batch_counts),
        sealed_at=0.0,
        surplus_count=surplus_count,
    )
    manifest = Manifest(holder="a", name="rows", sequence=0, fingerprint="", segments=segments)
    copies = {index: BatchCopy(index, group, f"copy-{index}") for index, group in (copy_groups or {}).items()}
    return JobProgress(cluster, job, 1, (manifest,), (), {}, copies=copies)


def add_result(progress, key, group_index, attempt_id="0", finished_at=0.0):
    return replace(
        progress, results={**progress.results, key: TaskResult(key, attempt_id, group_index, 1, 0.0, finished_at)}
    )


@settings(deadline=None, max_examples=300)
@given(st.data())
def test_update_adds_each_batch_once_whatever_is_lost_and_wherever_it_runs_again(data):
    progress = create_progress([1, 2, 1], {0: 1, 1: 0, 2: 0})
    contents = {}  # The group index and the batch indexes of each totals object.
    for step in range(60):
        tasks = {task.key.kind: task for task in progress.ready_tasks}
        if update := tasks.get("update"):
            groups, indexes = zip(*map(contents.get, update.task.totals), strict=True)
            assert set(groups) == {0} and sorted(chain(*indexes)) == [0, 1, 2, 3]
        if update or (progress.results and data.draw(st.integers(0, 5)) == 5):
            lost_key = data.draw(st.sampled_from(sorted(progress.results)))
            progress = replace(
                progress, results={key: each for key, each in progress.results.items() if key != lost_key}
            )
            continue
        ready = data.draw(st.sampled_from(progress.ready_tasks))
        if ready.key.kind == "assign":
            contents[f"{JOB_ID}/totals-{step}"] = ready.group_index, [ready.key.number]
        else:
            groups, indexes = zip(*map(contents.get, ready.task.inputs), strict=True)
            assert set(groups) == {ready.group_index}
            contents[f"{JOB_ID}/totals-{step}"] = 0, list(chain(*indexes))
        progress = add_result(progress, ready.key, ready.group_index, str(step))


def test_groups_take_shared_batches_last_and_from_opposite_ends():
    tasks = create_progress([1, 4], {1: 0, 2: 0}).ready_tasks
    orders = [[task.key.number for task in tasks if task.group_index == index] for index in range(2)]
    assert orders == [[0, 2, 1], [3, 4, 1, 2]]


@pytest.mark.parametrize(
    ("finished_counts", "copy_count", "surplus_count", "expected_moves"),
    [
        ((10, 10), 0, 2, []),
        ((9, 2), 0, 2, []),  # The speeds are not known yet.
        ((10, 5), 0, 2, [(39, 0)]),
        ((16, 8), 6, 2, [(33, 0)]),
        ((16, 8), 7, 2, []),
        ((20, 16), 0, 2, [(39, 0)]),
        ((20, 17), 0, 2, []),  # The source is running all its remaining batches.
        ((20, 5), 0, 0, []),
    ],
)
def test_batch_moves_only_if_the_receiver_would_finish_it_earlier(
    finished_counts, copy_count, surplus_count, expected_moves
):
    progress = create_progress([20, 20], dict.fromkeys(range(40 - copy_count, 40), 0), surplus_count)
    for group_index, count in enumerate(finished_counts):
        for index in range(count):
            key = TaskKey(JOB_ID, 0, "assign", 20 * group_index + index)
            progress = add_result(progress, key, group_index, finished_at=(index + 1) / count)
    assert [(batch.index, index) for batch, index in list_useful_moves(progress, 1)][:1] == expected_moves
    assert not list(list_useful_moves(progress, 0))


@pytest.mark.parametrize(
    ("source_times", "expected_moves"),
    [([80, 81, 82], []), ([80, 81, 82, 161], []), ([120, 121, 122], [(19, 0)]), ([], [(19, 0)])],
)
def test_batches_that_finish_together_cause_no_move_between_equally_fast_groups(source_times, expected_moves):
    progress = create_progress([10, 10])
    for group_index, times in enumerate([[78, 79, 80, 158, 159, 160], source_times]):
        for index, time in enumerate(times):
            key = TaskKey(JOB_ID, 0, "assign", 10 * group_index + index)
            progress = add_result(progress, key, group_index, finished_at=time)
    assert [(batch.index, index) for batch, index in list_useful_moves(progress, 1)][:1] == expected_moves


@pytest.mark.parametrize(("label_groups", "expected_groups"), [((0, 1), [0, 1]), ((0, 0), [0, 0])])
def test_labels_are_in_the_group_that_the_commit_names(label_groups, expected_groups):
    commit = Commit(1, ("c0", "c1"), ("l0", "l1"), ("r0", "r1"), label_groups)
    progress = replace(create_progress([1, 1]), commits=(commit,))
    assert [each.group_index for each in progress.locate_labels("a", 1)["rows"]] == expected_groups
    assert [progress.live_objects[name].group_index for name in commit.labels] == expected_groups
    assert progress.locate_labels("b", 1) == {}


@pytest.mark.parametrize(("cluster_count", "feature_count"), [(2, 128), (64, 32)])
def test_transfers_of_a_copy_fit_the_frame_limit_and_the_reserved_memory(cluster_count, feature_count):
    progress = create_progress([0, 1])
    cluster, parameters = progress.cluster, create_job(cluster_count, feature_count, 16).parameters
    block_limit = choose_batch_block_limit(cluster, parameters)
    block_count = choose_segment_block_count(ShareLayout(cluster.group, parameters), block_limit)
    names = tuple(map(str, range(block_limit // block_count)))
    segments = tuple(Segment(name, 1, block_count * cluster.group.block_row_count) for name in names)
    progress = replace(
        progress,
        job=structs.replace(progress.job, parameters=parameters, batch_sizes=((), (len(names),) * 6)),
        manifests=(structs.replace(progress.manifests[0], segments=segments * 6),),
    )
    assert list(list_useful_moves(progress, 1))
    parts = list_transfer_parts(progress, progress.batches[0])
    assert sum((part.inputs for part in parts), ()) == names
    for part in parts:
        cost = build_program(cluster.group, TransferTask(parameters, (part,), 0)).predict_cost()
        assert part.block_count == block_count * len(part.inputs)
        assert cost.largest_message_bytes <= MAXIMUM_PAYLOAD_BYTES
        assert 2 * cost.memory_bytes <= RESERVED_MEMORY_BYTES / 3
