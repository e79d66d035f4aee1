"""One attempt on one worker: connects its protocol session to the mesh, the disk and the coordinator."""

import asyncio
import errno
import functools
import hashlib
import itertools
import logging
from collections import defaultdict
from collections.abc import Callable, Iterable, Sequence
from typing import Protocol, TypeVar

import msgspec
import numpy as np

from coded_kmeans.api.control import STORE_FAILURE_MESSAGE, Failed, Finished, Plan, Reported, WorkerMessage
from coded_kmeans.api.frames import format_header
from coded_kmeans.api.objects import (
    format_object_name,
    is_mask_name,
    is_staged_name,
    is_validated_share_name,
    parse_encoding_id,
)
from coded_kmeans.api.tasks import (
    AssignTask,
    PrepareTask,
    RepairTask,
    ResultTransferTask,
    StatisticsTask,
    Task,
    TransferTask,
    UpdateTask,
    ValidateTask,
    describe_missing_checksum,
)
from coded_kmeans.api.worker_requests import StageMetrics
from coded_kmeans.coding.group import GroupParameters
from coded_kmeans.coding.linear_checksum import (
    CHECKSUM_BYTES,
    MARKER_BYTES,
    compute_linear_checksum,
    create_trailer,
    find_trailer_field,
    remove_trailer,
)
from coded_kmeans.fields.binary import BINARY_FIELD
from coded_kmeans.fields.field import Field
from coded_kmeans.fields.prime import PRIME_FIELD
from coded_kmeans.lloyd.commitment import open_commitment
from coded_kmeans.lloyd.validation import INPUT_STAGES, InvalidUploadError
from coded_kmeans.mpc.runtime.execution import Output, compute_checksum, run_program
from coded_kmeans.mpc.runtime.messages import Report
from coded_kmeans.mpc.runtime.session import Payload, ProtocolError, Session
from coded_kmeans.mpc.runtime.step_order import StepOrder
from coded_kmeans.net.diagnostics import describe_exception
from coded_kmeans.net.mesh import Mesh
from coded_kmeans.planning.programs import build_program, clear_caches
from coded_kmeans.worker.pair_keys import PairKeys

Result = TypeVar("Result")

THREAD_THRESHOLD_BYTES = 256 * 1024
"""Smaller kernels run on the event loop, where they cost less than a thread switch."""
MINIMUM_REPORT_DELAY_SECONDS, MAXIMUM_REPORT_DELAY_SECONDS = 0.01, 0.4
UPDATE_PRIORITY = 1

_priorities = itertools.count(UPDATE_PRIORITY + 1)
"""A connection sends pair keys first, then the frames of updates and urgent plans, then those of the oldest attempt."""
logger = logging.getLogger(__name__)


def _is_part_of_update(task: Task) -> bool:
    return isinstance(task, UpdateTask | StatisticsTask) or (
        isinstance(task, TransferTask) and task.parts[0].kind != "rows"
    )


class AttemptStore(Protocol):
    """The methods of `ShareStore` that an attempt uses."""

    async def read(self, name: str) -> memoryview | None: ...

    async def read_objects(
        self, names: Sequence[str], is_required: bool, on_progress: Callable[[], None]
    ) -> list[memoryview | None]: ...

    async def take_masks(
        self, names: Sequence[str], on_progress: Callable[[], None]
    ) -> dict[str, memoryview] | None: ...

    async def write(self, name: str, data: Payload) -> None: ...

    async def delete(self, names: list[str]) -> None: ...


class WorkerAttempt:
    """Implements `Channel`. It runs from construction until `end`, since slower workers still need it as a king."""

    def __init__(
        self,
        plan: Plan,
        group: GroupParameters,
        position: int,
        mesh: Mesh,
        keys: PairKeys,
        store: AttemptStore,
        notify: Callable[[WorkerMessage], None],
        stages: defaultdict[str, StageMetrics],
        step_order: StepOrder,
    ) -> None:
        self.plan = plan
        self._keys, self._store, self._notify, self._stages = keys, store, notify, stages
        keys.send_keys(mesh, plan, position, group.size)
        self._positions = {worker: index for index, worker in enumerate(plan.workers) if plan.incarnations[index]}
        self._loop = asyncio.get_running_loop()
        self._tasks = asyncio.TaskGroup()
        digest = hashlib.sha256(msgspec.msgpack.encode(plan)).digest()
        self.session = Session(group, position, digest, self, self._tasks, step_order)
        is_urgent = plan.is_urgent or _is_part_of_update(plan.task)
        self._mesh, self._priority = mesh, UPDATE_PRIORITY if is_urgent else next(_priorities)
        self._progress = self._kernel_count = 0
        self.local_progress = 0
        self._queue_end = self._written_bytes = 0
        """`Mesh.sent_bytes` after the latest hop, and `Mesh.poll_written_bytes` at the latest heartbeat."""
        self._stage: tuple[str, float] | None = None
        self._stage_prefix = f"{plan.task.__struct_config__.tag}/"
        self._first_report_times: dict[int, float] = {}
        self._delayed_reports: dict[int, Report] = {}
        self._masks: dict[str, memoryview] = {}
        self._is_active = True
        self._task = asyncio.create_task(self._run())

    def receive(self, worker_index: int, tag: bytes, payload: Payload) -> None:
        if self._is_active and (position := self._positions.get(worker_index)) is not None:
            self._progress += 1
            self.session.add_message(position, tag, payload)

    def _record_local_progress(self) -> None:
        """Record that a kernel starts, or that one object was read, stored or deleted. Any thread may call this."""
        self.local_progress += 1  # Only a change matters, so a lost increment is harmless.

    def measure_progress(self) -> int:
        self._progress += self._kernel_count
        return self._progress

    def poll_is_transmitting(self, written_bytes: int) -> bool:
        """Return whether the backlog that ends with the latest hop has shrunk. A hop may outlast the stall timeout."""
        previous, self._written_bytes = self._written_bytes, written_bytes
        return previous < min(written_bytes, self._queue_end)

    def abandon(self, reason: str) -> None:
        """End this worker's part in the attempt. The others may go on without it."""
        self._notify(Failed(self.plan.attempt_id, reason))
        self.end()

    def end(self) -> None:
        self._is_active = False
        self._task.cancel()
        self._mesh.discard(self.plan.attempt_id)
        # Not at once: a background task that is already runnable reads its inbox before the cancellation reaches it.
        self._task.add_done_callback(lambda _: self._close_inboxes())

    def _close_inboxes(self) -> None:
        self._masks.clear()
        # Session and channel refer to each other, so the garbage collector would free these buffers late.
        self.session.discard_messages()

    def send(self, tag: bytes, messages: Iterable[tuple[int, Payload]], stage: str) -> None:
        if not self._is_active:
            return
        plan, header, frames, byte_count = self.plan, format_header(self.plan.attempt_id, tag), [], 0
        for position, payload in messages:
            if plan.incarnations[position]:
                byte_count += len(payload) * (position != self.session.position)
                frames.append((plan.workers[position], payload))
        self._mesh.send_hop(header, frames, plan.attempt_id, self._priority)
        self._queue_end = self._mesh.sent_bytes
        if byte_count:
            self._get_stage_metrics(stage).sent_bytes += byte_count

    def create_seed(self, receiver: int, tag: bytes) -> bytes:
        return self._keys.create_seed(self.plan, self.session.position, receiver, tag)

    def derive_seed(self, dealer: int, tag: bytes) -> bytes | None:
        return self._keys.derive_seed(self.plan, dealer, self.session.position, tag)

    def report(self, report: Report, is_urgent: bool) -> None:
        now = self._loop.time()
        elapsed = now - self._first_report_times.setdefault(report.step, now)
        if not is_urgent and report.step not in self._delayed_reports:
            # The delay grows with the step's age, so a slow step causes few reports.
            delay = min(max(elapsed / 4, MINIMUM_REPORT_DELAY_SECONDS), MAXIMUM_REPORT_DELAY_SECONDS)
            self._loop.call_later(delay, self._flush_report, report.step)
        self._delayed_reports[report.step] = report
        if is_urgent:
            self._flush_report(report.step)

    def _flush_report(self, step_index: int) -> None:
        if report := self._delayed_reports.pop(step_index, None):
            self._notify(Reported(self.plan.attempt_id, report))

    def enter_stage(self, stage: str) -> None:
        self._end_stage()
        self._stage = stage, self._loop.time()

    def _end_stage(self) -> None:
        if self._stage:
            self._get_stage_metrics(self._stage[0]).seconds += self._loop.time() - self._stage[1]
        self._stage = None

    def _get_stage_metrics(self, stage: str) -> StageMetrics:
        return self._stages[self._stage_prefix + stage]

    async def compute(self, kernel: Callable[[], Result], byte_count: int) -> Result:
        self._record_local_progress()
        if byte_count < THREAD_THRESHOLD_BYTES:
            return kernel()
        self._kernel_count += 1
        try:
            return await asyncio.to_thread(kernel)
        finally:
            self._kernel_count -= 1

    async def sleep(self, seconds: float) -> None:
        await asyncio.sleep(seconds)

    async def read_objects(self, names: Sequence[str], is_required: bool) -> Sequence[Payload | None]:
        if any(map(is_mask_name, names)):  # Never from the disk, so no repair can copy a mask (leak).
            return [self._masks.pop(name, None) for name in names]
        if self.session.position in self.plan.ignored_senders:
            return [None] * len(names)
        objects = zip(
            names, await self._store.read_objects(names, is_required, self._record_local_progress), strict=True
        )
        return [None if data is None else await self._extract_input(name, data) for name, data in objects]

    async def _extract_input(self, name: str, data: memoryview) -> Payload:
        """Return the part of the stored object `data` that the task's program reads."""
        if isinstance(task := self.plan.task, ValidateTask):
            return await self._open_commitment(name, data)
        if is_staged_name(name):
            await self._open_commitment(name, data)
            return data
        if not self.session.group.has_linear_checksums:
            return data
        if not (isinstance(task, RepairTask) and task.has_checksums):
            return remove_trailer(data)
        if find_trailer_field(data):
            return data[:-MARKER_BYTES]
        if len(task.senders) < self.session.group.checked_sender_count:
            raise ProtocolError(describe_missing_checksum(name))
        field = BINARY_FIELD if task.is_binary else PRIME_FIELD
        return await self.compute(lambda: b"".join([data, compute_linear_checksum(name, field, data)]), len(data))

    async def _open_commitment(self, name: str, data: memoryview) -> memoryview:
        group, position = self.session.group, self.session.position
        open_share = functools.partial(open_commitment, parse_encoding_id(name), group=group, position=position)
        share = await self.compute(lambda: open_share(data), len(data))
        if share is None:
            stored = await self._store.read(name)
            if stored is None or await self.compute(lambda: open_share(stored) is not None, len(stored)):
                raise ProtocolError("two checks of a commitment differ", position, is_worker_fault=True)
            raise ProtocolError("a staged share differs from the one that its holder committed to", position)
        return share

    async def _store_output(self, name: str, output: Output, group: GroupParameters | None = None) -> None:
        """Write the shares, and read them back: a corruption after their check must not count towards a quorum.

        `group` is that of the shares, if it is not the session's.
        """

        def is_intact(data: Payload) -> bool:
            return compute_checksum(data) == output.checksum

        data, has_trailer = (
            output.shares.tobytes(),
            (group or self.session.group).has_linear_checksums and is_validated_share_name(name),
        )
        field = BINARY_FIELD if output.shares.dtype == BINARY_FIELD.dtype else PRIME_FIELD
        trailer = create_trailer(name, field, data) if has_trailer else b""
        if not is_intact(data):  # A cancellation would end the attempt after the write.
            raise self.session.create_self_check_error("a result")
        await self._store.write(name, data := data + trailer)
        if (stored := await self._store.read(name)) is None:
            raise OSError(errno.EIO, "it could not be read back")
        if not is_intact(remove_trailer(stored) if has_trailer else stored):
            await self._store.delete([name])
            raise self.session.create_self_check_error("a stored result")

    def _verify_repaired_share(self, name: str, output: Output, field: Field) -> Output:
        """Return the share in `output` if it matches the repaired linear checksum that follows it."""
        data = memoryview(output.shares.tobytes())
        share = np.frombuffer(data[:-CHECKSUM_BYTES], field.dtype)
        verified = Output(share, compute_checksum(share))
        if compute_checksum(data) != output.checksum:
            raise self.session.create_self_check_error("a result")
        if compute_linear_checksum(name, field, share.data) != data[-CHECKSUM_BYTES:]:
            raise ProtocolError("a repaired share differs from its linear checksum")
        return verified

    async def _run_program(self) -> None:
        session, plan = self.session, self.plan
        session.enter_stage("prepare")
        if plan.follows_failure:
            clear_caches()
        suffix = plan.attempt_id.hex()
        if isinstance(plan.task, PrepareTask):
            suffix = plan.task.mask_format.format_suffix(suffix)
        format_name = functools.partial(format_object_name, plan.job_id, suffix=suffix)
        program = await self.compute(
            lambda: build_program(session.group, plan.task, format_name), THREAD_THRESHOLD_BYTES
        )
        # Before the deal: its agreement shows that Q workers have deleted the masks, and precedes any opening (leak).
        if isinstance(plan.task, AssignTask) and plan.task.masks:
            if (masks := await self._store.take_masks(plan.task.masks, self._record_local_progress)) is None:
                return self.abandon("it lacks a stored mask")
            self._masks = masks
        outputs = await run_program(program, session, plan.late_positions)
        session.enter_stage("store")
        output_group = plan.task.receiving_group if isinstance(plan.task, ResultTransferTask) else None
        try:
            for name, output in outputs.items():
                if isinstance(plan.task, RepairTask) and plan.task.has_checksums:
                    output = self._verify_repaired_share(name, output, program.outputs[name].field)
                await self._store_output(name, output, output_group)
                self._record_local_progress()
        except OSError as error:
            self._notify(Failed(self.plan.attempt_id, f"{STORE_FAILURE_MESSAGE}: {error.strerror}"))
        else:
            self._notify(Finished(self.plan.attempt_id))

    def _is_worker_fault(self, error: ProtocolError) -> bool:
        """Return whether the task has ruled out that a holder's shares caused `error`."""
        task = self.plan.task
        checks_degree = isinstance(task, ValidateTask) or (isinstance(task, RepairTask) and task.checks_degree)
        return checks_degree and (error.is_worker_fault or self.session.stage not in INPUT_STAGES)

    async def _run(self) -> None:
        try:
            async with self._tasks:
                await self._run_program()
                self._end_stage()
                await asyncio.Event().wait()
        except ExceptionGroup as errors:
            error = errors.exceptions[0]
            logger.error("attempt %s failed: %s", self.plan.attempt_id.hex(), describe_exception(error))
            if isinstance(error, ProtocolError):
                is_worker_fault = self._is_worker_fault(error)
                self._notify(
                    Failed(
                        self.plan.attempt_id, str(error), True, error.suspect_position, is_worker_fault=is_worker_fault
                    )
                )
                self.end()
            elif isinstance(error, InvalidUploadError):
                self._notify(Failed(self.plan.attempt_id, str(error), is_invalid_upload=True))
                self.end()
            else:
                clear_caches()
                self.abandon(f"{type(error).__name__}; see the worker's log")
        finally:
            self._end_stage()
