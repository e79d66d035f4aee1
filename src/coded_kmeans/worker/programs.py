"""What a worker does for each kind of task: read the inputs, run the protocol, return the objects to store."""

import functools
from collections.abc import Awaitable, Callable, Iterable
from typing import TypeAlias

import numpy as np

from coded_kmeans.api.control import Plan
from coded_kmeans.api.objects import ObjectKind, format_object_name
from coded_kmeans.api.tasks import AssignTask, RepairTask, TransferTask, UpdateTask
from coded_kmeans.fields.binary import BINARY_FIELD
from coded_kmeans.fields.field import Array
from coded_kmeans.fields.prime import PRIME_FIELD
from coded_kmeans.lloyd.assignment import AssignmentPass
from coded_kmeans.lloyd.layout import ShareLayout
from coded_kmeans.lloyd.update import CenterUpdate
from coded_kmeans.mpc.preprocessing import Preprocessing
from coded_kmeans.mpc.repair import Repair
from coded_kmeans.mpc.reshare import Transfer
from coded_kmeans.mpc.runtime.session import Session
from coded_kmeans.worker.shares import ShareStore

Program: TypeAlias = Callable[[Session, ShareStore], Awaitable[dict[str, Array]]]


def _format_output_name(plan: Plan, kind: ObjectKind) -> str:
    return format_object_name(plan.job_id, kind, plan.attempt_id.hex())


async def _read_matrix(store: ShareStore, name: str, row_count: int) -> Array:
    return np.frombuffer(await store.wait_and_read(name), PRIME_FIELD.dtype).reshape(row_count, -1)


async def _read_sum(store: ShareStore, names: Iterable[str], row_count: int) -> Array:
    return functools.reduce(PRIME_FIELD.add, [await _read_matrix(store, name, row_count) for name in names])


def _build_assignment(preprocessing: Preprocessing, plan: Plan, task: AssignTask) -> Program:
    parameters = task.parameters
    assignment = AssignmentPass(preprocessing, parameters, task.block_count, task.needs_totals)

    async def read_rows(session: Session, store: ShareStore) -> Array:
        segments = [await _read_matrix(store, name, parameters.feature_count + 1) for name in task.segments]
        byte_count = sum(segment.nbytes for segment in segments)
        return await session.channel.compute(lambda: np.concatenate(segments, axis=1), byte_count)

    async def run(session: Session, store: ShareStore) -> dict[str, Array]:
        centers = await _read_matrix(store, task.centers, parameters.cluster_count)
        labels, totals = await assignment.run(session, await read_rows(session, store), centers)
        outputs = {_format_output_name(plan, "labels"): labels} if task.needs_labels else {}
        return outputs if totals is None else outputs | {_format_output_name(plan, "totals"): totals}

    return run


def _build_update(preprocessing: Preprocessing, plan: Plan, task: UpdateTask) -> Program:
    update = CenterUpdate(preprocessing, task.parameters, task.row_count)

    async def run(session: Session, store: ShareStore) -> dict[str, Array]:
        totals = await _read_sum(store, task.totals, task.parameters.cluster_count)
        centers = await _read_matrix(store, task.centers, task.parameters.cluster_count)
        centers = await update.run(session, totals, centers)
        release = np.column_stack([centers, np.zeros(len(centers), np.uint64)])
        return {_format_output_name(plan, "centers"): centers, _format_output_name(plan, "release"): release}

    return run


def _build_transfer(preprocessing: Preprocessing, plan: Plan, task: TransferTask) -> Program:
    layout = ShareLayout(preprocessing.group, task.parameters)
    ends = np.cumsum([layout.get_format(part.kind).element_count for part in task.parts])
    transfer = Transfer(preprocessing, PRIME_FIELD, int(ends[-1]))

    async def run(session: Session, store: ShareStore) -> dict[str, Array]:
        session.enter_stage("reshare")
        if session.position >= session.group.size:
            names = [_format_output_name(plan, part.kind) for part in task.parts]
            return dict(zip(names, np.split(await transfer.receive(session), ends[:-1]), strict=True))
        await transfer.send(session, np.hstack([await _read_sum(store, part.inputs, 1) for part in task.parts]))
        return {}

    return run


def _build_repair(preprocessing: Preprocessing, task: RepairTask) -> Program:
    field = BINARY_FIELD if task.is_binary else PRIME_FIELD
    ends = np.cumsum(list(task.element_counts.values()))
    repair = Repair(preprocessing, field, int(ends[-1]), task.targets)

    async def read_shares(store: ShareStore) -> Array | None:
        parts = []
        for name in task.element_counts:
            if (data := await store.read(name)) is None:
                return None
            parts.append(np.frombuffer(data, field.dtype))
        return np.concatenate(parts)

    async def run(session: Session, store: ShareStore) -> dict[str, Array]:
        shares = await repair.run(session, await read_shares(store))
        return {} if shares is None else dict(zip(task.element_counts, np.split(shares, ends[:-1]), strict=True))

    return run


def build_program(preprocessing: Preprocessing, plan: Plan) -> Program:
    """Reserve the task's randomness in `preprocessing`, and return the program to run after the deal."""
    match plan.task:
        case AssignTask():
            return _build_assignment(preprocessing, plan, plan.task)
        case UpdateTask():
            return _build_update(preprocessing, plan, plan.task)
        case TransferTask():
            return _build_transfer(preprocessing, plan, plan.task)
        case RepairTask():
            return _build_repair(preprocessing, plan.task)
    raise NotImplementedError
