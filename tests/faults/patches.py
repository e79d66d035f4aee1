"""Faults and planted bugs that need a change inside a process. Each takes a function with the signature of setattr."""

import asyncio
import contextlib
import functools
import os
import random
import signal
import sys
import time
from pathlib import Path

import psutil

from coded_kmeans.api.control import InventoryChange
from coded_kmeans.api.frames import ATTEMPT_ID_BYTES
from coded_kmeans.api.requests import Segment
from coded_kmeans.api.tasks import UpdateTask, ValidateTask
from coded_kmeans.api.upload_requests import UploadReceipt
from coded_kmeans.client.connections import session as client_session
from coded_kmeans.client.connections.revocations import Revocations
from coded_kmeans.client.transfer import share_writer, upload
from coded_kmeans.coding.lagrange import LagrangeCode
from coded_kmeans.coordinator.handlers import uploads
from coded_kmeans.coordinator.handlers.requests import RequestHandler
from coded_kmeans.coordinator.maintenance import validation
from coded_kmeans.coordinator.maintenance.jobs import JobMaintenance
from coded_kmeans.coordinator.masks import next_jobs
from coded_kmeans.coordinator.scheduling import group_memory
from coded_kmeans.coordinator.scheduling.group_driver import GroupDriver
from coded_kmeans.coordinator.service import Coordinator
from coded_kmeans.coordinator.state import lifecycle, speculation
from coded_kmeans.coordinator.state.cluster.clock import ClusterClock
from coded_kmeans.coordinator.state.uploads import storage_checks
from coded_kmeans.coordinator.state.uploads.staging import Staging
from coded_kmeans.lloyd import commitment, update
from coded_kmeans.lloyd import validation as row_validation
from coded_kmeans.lloyd.parameters import JobParameters
from coded_kmeans.mpc.conversion import coordinates
from coded_kmeans.mpc.masks import slicing
from coded_kmeans.mpc.runtime.codeword import Codeword
from coded_kmeans.mpc.runtime.program import Program
from coded_kmeans.mpc.runtime.session import DIGEST_BYTES, PREFIX_BYTES, TAG_BYTES
from coded_kmeans.mpc.slices import leader
from coded_kmeans.mpc.slices.agreement import SliceAgreement, count_epoch_slices
from coded_kmeans.mpc.slices.messages import HEADER, REPLY, RunSchedule, RunSelection
from coded_kmeans.net.mesh import Mesh
from coded_kmeans.net.rpc import _RpcServer
from coded_kmeans.planning import programs
from coded_kmeans.worker import main as worker_main
from coded_kmeans.worker import requests as worker_requests
from coded_kmeans.worker.attempt import WorkerAttempt
from coded_kmeans.worker.router import FrameRouter
from coded_kmeans.worker.service import Worker, _CoordinatorLink
from coded_kmeans.worker.shares import ShareStore
from tests.simulation.bit_flips import create_flipping_methods, get_stage
from tests.simulation.duplicates import create_duplicating_handler, draw_duplicate_delay
from tests.simulation.roles import get_hop_role

CLOCK_OFFSET_FILE_NAME = "clock-offset"
CORRUPTION_FILE_NAME = "corruption"
PERMANENT_CORRUPTION = "permanent"
MASK_LOG_FILE_NAME = "mask-uses"
ROLE_FILE_NAME = "stopping-role"
ISOLATION_FILE_NAME = "isolation"
SLICE_LOG_FILE_NAME = "slice-events"
UPDATE_DELAY_FILE_NAME = "update-delay"
COMMIT_DELAY_FILE_NAME = "commit-delay"
PARTITION_FILE_PREFIX = "partition-from-coordinator-"
FAULT_LOG_FILE_NAME = "fault-events"
STOP_PROBABILITIES = {"leader": 0.03, "anchor": 0.1, "update leader": 0.03, "pivot owner": 0.5}
"""Per hop in that role."""
ISOLATION_POLL_SECONDS = 0.05
FLIP_PROBABILITY = 0.01
WRITE_BEHIND_SECONDS = 600


def wrap_attribute(set_attribute, owner, name):
    """Return a decorator that replaces `owner.name`. The replacement receives the original as its first argument."""
    original = getattr(owner, name)

    def install_replacement(replacement):
        set_attribute(owner, name, lambda *arguments, **options: replacement(original, *arguments, **options))

    return install_replacement


def is_engine_process():
    return "coded_kmeans.worker.engine_process" in sys.orig_argv


def get_control_path(file_name):
    """Return the path of a file beside this process's configuration, through which the harness controls a fault."""
    return Path(psutil.Process().parent().cmdline()[-1] if is_engine_process() else sys.argv[1]).with_name(file_name)


def record_fault_event(event):
    with get_control_path(FAULT_LOG_FILE_NAME).open("a") as file:
        print(event, file=file)


class CallQueue:
    """Delays calls, in their order, until the control file `file_name` is removed."""

    def __init__(self, file_name):
        self._get_path = functools.cache(lambda: get_control_path(file_name))
        self._calls = []

    @property
    def is_blocked(self):
        return bool(self._calls) or os.access(self._get_path(), os.F_OK)

    def delay_call(self, function, *arguments):
        if not self._calls:
            asyncio.get_running_loop().call_soon(self._release_calls)
        self._calls.append(functools.partial(function, *arguments))

    def _release_calls(self):
        if self._get_path().exists():
            asyncio.get_running_loop().call_later(ISOLATION_POLL_SECONDS, self._release_calls)
            return
        calls, self._calls = self._calls, []
        for call in calls:
            call()


def skew_clock(set_attribute):
    """Add the seconds in a control file to the clock of a coordinator or worker."""

    def get_skewed_time(path):
        return time.time() + (float(path.read_text()) if path.exists() else 0)

    def initialize(original, *arguments, **options):
        get_time = functools.partial(get_skewed_time, get_control_path(CLOCK_OFFSET_FILE_NAME))
        original(*arguments, **options, get_time=get_time)

    for service_type in (Coordinator, Worker):
        wrap_attribute(set_attribute, service_type, "__init__")(initialize)


def corrupt_values(set_attribute):
    """Flip one bit at the seam that a control file names, and remove that file.

    With PERMANENT_CORRUPTION in the file, flip a bit in every message after the deal.
    """

    @wrap_attribute(set_attribute, WorkerAttempt, "__init__")
    def initialize(original, attempt, *arguments, **options):
        try:
            attempt.corruption = get_control_path(CORRUPTION_FILE_NAME).read_text()
        except FileNotFoundError:
            attempt.corruption = None
        original(attempt, *arguments, **options)

    def is_flip_due(seam, attempt, _):
        if attempt.corruption == PERMANENT_CORRUPTION:
            return seam == "sent" and get_stage(attempt) not in ("prepare", "deal")
        if attempt.corruption != seam or random.random() > FLIP_PROBABILITY:
            return False
        try:
            get_control_path(CORRUPTION_FILE_NAME).unlink()
        except FileNotFoundError:  # Another attempt has had the flip.
            return False
        finally:
            attempt.corruption = None
        return True

    for name, method in create_flipping_methods(is_flip_due, random).items():
        set_attribute(WorkerAttempt, name, method)


def record_mask_uses(set_attribute):
    """Append the names of an attempt's masks and its id to a control file, before its first message after the deal."""

    @wrap_attribute(set_attribute, WorkerAttempt, "send")
    def send(original, attempt, tag, messages, stage):
        masks = getattr(attempt.plan.task, "masks", ())
        if masks and stage != "deal" and not hasattr(attempt, "is_recorded"):
            attempt.is_recorded = True
            with get_control_path(MASK_LOG_FILE_NAME).open("a") as file:
                print(attempt.plan.attempt_id.hex(), *masks, file=file)
        original(attempt, tag, messages, stage)


def use_engines(set_attribute):
    """Run every sliced attempt in an engine, whatever its size and the worker's resources."""
    set_attribute(worker_main, "choose_engine_count", lambda *_: 1)
    set_attribute(group_memory, "MINIMUM_ENGINE_ATTEMPT_BYTES", 0)


def record_attempt_kinds(set_attribute):
    """Log the task, the form of the masks and the process of each worker's part in an attempt."""

    @wrap_attribute(set_attribute, WorkerAttempt, "__init__")
    def initialize(original, attempt, *arguments, **options):
        original(attempt, *arguments, **options)
        task = attempt.plan.task
        mask_format = getattr(task, "mask_format", None)
        masks = f" with {'leader' if mask_format.serves_one_leader else 'value'} masks" if mask_format else ""
        if any(not name.startswith(attempt.plan.job_id) for name in getattr(task, "masks", ())):
            masks += " of the previous job"
        process = f" in the engine of lane {attempt.plan.lane}" * is_engine_process()
        record_fault_event(f"worker attempts of {type(task).__name__}{masks}{process}")


def speculate_on_small_uploads(set_attribute):
    set_attribute(speculation, "MINIMUM_SCORE_COUNT", 1)


def prepare_next_jobs(set_attribute):
    """Prepare the leader masks of every recurring job when its predecessor succeeds, however little time they need."""
    set_attribute(next_jobs, "OPEN_TIME_FRACTION", 0)


def replay_frames(set_attribute):
    """Send each frame twice, after the latest frame of an earlier attempt that has the same step, hop and size."""
    earlier_frames = {}

    @wrap_attribute(set_attribute, Mesh, "send_hop")
    def send_hop(original, mesh, header, messages, key=None, priority=0):
        for peer_index, payload in messages:
            signature = peer_index, header[ATTEMPT_ID_BYTES + DIGEST_BYTES :], len(payload)
            if earlier_frame := earlier_frames.get(signature):
                original(mesh, earlier_frame[0], [(peer_index, earlier_frame[1])], key, priority)
            earlier_frames[signature] = header, bytes(payload)
            original(mesh, header, [(peer_index, payload)] * 2, key, priority)


def use_many_slices(set_attribute):
    """Cut each batch into the slices of two epochs, and append the arbiter's takeovers and selections to a file."""
    set_attribute(slicing, "_choose_slice_count", lambda group, *_: 2 * count_epoch_slices(group))

    @wrap_attribute(set_attribute, SliceAgreement, "decide")
    def decide(original, agreement, *arguments):
        decision, slices, events = original(agreement, *arguments), agreement._slices, []
        if isinstance(decision, RunSchedule):
            events = ["slices taken over" for index in decision.started_runs.values() if len(slices[index]) > 1]
        elif isinstance(decision, RunSelection):
            events = ["slices selected"] * len(slices)
            events += ["slices finished twice" for runs in slices if sum(run.is_finished for run in runs) > 1]
            events += ["selections of several epochs"] * (len(slices) > count_epoch_slices(agreement._group))
        if events:
            with get_control_path(SLICE_LOG_FILE_NAME).open("a") as file:
                print(*events, sep="\n", file=file)
        return decision


def stop_in_role(set_attribute):
    """In the role that a control file names, send a hop to only some receivers, remove the file, and raise SIGSTOP.

    An anchor's hops are those of its deal, before the agreement, and those of the epoch's check, after it.
    """

    @wrap_attribute(set_attribute, WorkerAttempt, "send")
    def send(original, attempt, tag, messages, stage):
        role, path = get_hop_role(attempt, tag, stage), None
        if role and random.random() < STOP_PROBABILITIES[role]:
            path = get_control_path(ROLE_FILE_NAME)
        if not (path and path.exists() and path.read_text() == role):
            original(attempt, tag, messages, stage)
            return
        path.unlink()
        messages = [(position, bytes(payload)) for position, payload in messages]
        sent_count = random.randint(0, len(messages))

        def stop_process():
            signal.raise_signal(signal.SIGSTOP)
            original(attempt, tag, messages[sent_count:], stage)

        original(attempt, tag, messages[:sent_count], stage)
        asyncio.get_running_loop().call_soon(stop_process)  # After the transport's flush.


def isolate_from_peers(set_attribute):
    """While a control file exists, delay all frames from and to other workers. Heartbeats continue."""
    queue = CallQueue(ISOLATION_FILE_NAME)

    @wrap_attribute(set_attribute, Mesh, "send_hop")
    def send_hop(original, mesh, header, messages, *options):
        if queue.is_blocked:
            queue.delay_call(original, mesh, header, [(index, bytes(payload)) for index, payload in messages], *options)
        else:
            original(mesh, header, messages, *options)

    @wrap_attribute(set_attribute, FrameRouter, "route_frame")
    def route_frame(original, *arguments):
        if queue.is_blocked:
            queue.delay_call(original, *arguments)
        else:
            original(*arguments)


def delay_updates(set_attribute):
    """While a control file exists, start no update. Write the keys of the waiting early batches to that file."""

    @wrap_attribute(set_attribute, GroupDriver, "_can_start")
    def can_start(original, driver, ready):
        if not isinstance(ready.task, UpdateTask):
            return original(driver, ready)
        try:
            with get_control_path(UPDATE_DELAY_FILE_NAME).open("r+") as file:
                file.writelines(f"{key}\n" for key, each in driver._attempts.items() if each.state.awaits_centers)
        except FileNotFoundError:
            return original(driver, ready)
        return False


def partition_coordinators(set_attribute):
    """While a worker has the control file of a coordinator, delay all frames between the two."""
    get_queue = functools.cache(lambda name: CallQueue(PARTITION_FILE_PREFIX + name))

    @wrap_attribute(set_attribute, _CoordinatorLink, "send")
    def send(original, link, *arguments):
        if (queue := get_queue(link.connection.peer.name)).is_blocked:
            record_fault_event("frames to a coordinator delayed")
            queue.delay_call(original, link, *arguments)
        else:
            original(link, *arguments)

    @wrap_attribute(set_attribute, Worker, "_handle_message")
    def handle_message(original, worker, link, *frame):
        if (queue := get_queue(link.connection.peer.name)).is_blocked:
            queue.delay_call(lambda: link.connection.is_closed or original(worker, link, *frame))
        else:
            original(worker, link, *frame)


def duplicate_requests(set_attribute):
    """Make coordinators and workers handle each request a second time, after a random delay."""
    handler = create_duplicating_handler(
        lambda: [draw_duplicate_delay(random)],
        lambda: record_fault_event("requests duplicated"),
    )
    set_attribute(_RpcServer, "handle_request", handler)


def delay_commits(set_attribute):
    """While a control file exists, commit no iteration. Write the label names of the waiting commit to that file.

    When that iteration is committed, record whether the files of each of its objects exist on Q workers.
    """
    delayed_iterations = set()

    @wrap_attribute(set_attribute, lifecycle, "can_commit")
    def can_commit(original, context, progress, commit):
        if not original(context, progress, commit):
            return False
        path, key = get_control_path(COMMIT_DELAY_FILE_NAME), (progress.job.job_id, commit.iteration)
        with contextlib.suppress(FileNotFoundError), path.open("r+") as file:
            file.write(" ".join(commit.labels))
            delayed_iterations.add(key)
            return False
        if key in delayed_iterations:
            has_quorum = all(
                len(list(path.parents[2].glob(f"workers/*/data/{name}"))) >= context.cluster.group.quorum
                for name in (*commit.centers, *commit.releases, *commit.labels)
            )
            record_fault_event(f"delayed commits {'with' if has_quorum else 'without'} a quorum of files")
        return True


def ignore_tags(set_attribute):
    """Bug: a reply's attempt id and digest are ignored, and so are inconsistent answers, results and row counts.

    Validations keep their digests. They would otherwise refuse every upload, and no job would have a result.
    Dealings keep their attempt id, because the digests of their shares would otherwise fail every attempt.
    There is no second computation, which would detect the wrong results.
    """

    @wrap_attribute(set_attribute, FrameRouter, "route_frame")
    def route_frame(original, router, worker_index, header, payload):
        attempt_id, tag = header[:ATTEMPT_ID_BYTES], header[ATTEMPT_ID_BYTES:]
        is_reply = len(tag) > TAG_BYTES and HEADER.unpack(tag[PREFIX_BYTES:])[2] == REPLY
        if is_reply and router.is_known(attempt_id) and attempt_id not in router.attempts and router.attempts:
            attempt_id = next(reversed(router.attempts))
        original(router, worker_index, attempt_id + header[ATTEMPT_ID_BYTES:], payload)

    @wrap_attribute(set_attribute, WorkerAttempt, "__init__")
    def initialize(original, attempt, *arguments):
        original(attempt, *arguments)
        begin_step = attempt.session.begin_step

        def begin_step_without_digest(index):
            step = begin_step(index)
            return step._replace(prefix=bytes(DIGEST_BYTES) + step.prefix[DIGEST_BYTES:])

        if not isinstance(attempt.plan.task, ValidateTask):
            attempt.session.begin_step = begin_step_without_digest

    @wrap_attribute(set_attribute, leader.Leader, "record_reply")
    def record_reply(original, state, sender, step, payload):
        has_expected_size = step < len(state._exchanges) and len(payload) == state._exchanges[step].reply.byte_count
        return original(state, sender, step, payload) if has_expected_size else None

    skip_checks(set_attribute)
    wrap_attribute(set_attribute, programs, "_create_program")(lambda _, group, _task: Program(group))
    wrap_attribute(set_attribute, Codeword, "verify_own_share")(lambda *_: None)
    wrap_attribute(set_attribute, leader, "verify_polynomials")(lambda *_: None)


def skip_checks(set_attribute):
    """Bug: inconsistent answers, dealt coordinates, results and row counts are ignored."""
    wrap_attribute(set_attribute, LagrangeCode, "_build_parity_checks")(lambda original, *each: original(*each) * 0)
    for module in (coordinates, programs):
        wrap_attribute(set_attribute, module, "verify_shares")(lambda *_: None)
    wrap_attribute(set_attribute, update, "open_and_compare")(lambda *_: None)


def acknowledge_before_quorum(set_attribute):
    """Bug: one receipt completes a segment, and the staged shares become the job's rows without a validation."""
    wrap_attribute(set_attribute, client_session, "is_quorum_decided")(lambda original, calls, _: original(calls, 1))
    wrap_attribute(set_attribute, share_writer, "check_quorum")(lambda *_: None)
    wrap_attribute(set_attribute, commitment, "count_commitment_elements")(lambda *_: 0)
    set_attribute(upload, "compute_commitments", lambda shares, group: share_writer.create_empty_commitments(shares))
    wrap_attribute(set_attribute, worker_requests, "has_commitment")(lambda *_: True)
    wrap_attribute(set_attribute, uploads, "has_receipt_quorum")(lambda *_: True)
    wrap_attribute(set_attribute, storage_checks, "_is_stored")(lambda *_: True)
    wrap_attribute(set_attribute, uploads.UploadService, "_check_known_copies")(lambda *_: None)
    wrap_attribute(set_attribute, uploads, "plan_validations")(lambda *_: asyncio.sleep(0, []))
    wrap_attribute(set_attribute, validation, "_is_on_quorum")(lambda *_: True)
    wrap_attribute(set_attribute, JobMaintenance, "_list_unused_names")(lambda *_: set())

    @wrap_attribute(set_attribute, RequestHandler, "_wait_for_record_copies")
    async def skip_manifest_quorum(original, handler, request, response):
        if not isinstance(response, UploadReceipt):
            await original(handler, request, response)

    @wrap_attribute(set_attribute, Staging, "list_validated_segments")
    def list_staged_segments(_, staging, layout):
        return tuple(
            Segment(staging.format_staged_name(layout, index, encoding_id), *staging.segments[index])
            for index, encoding_id in enumerate(staging.encoding_ids)
        )


def commit_before_storage(set_attribute):
    """Bug: a worker reports its labels as stored, and serves them, while they are only in a write-behind cache."""
    cache, tasks = {}, []

    @wrap_attribute(set_attribute, ShareStore, "write")
    async def write(original, store, name, data):
        async def write_behind():
            await asyncio.sleep(WRITE_BEHIND_SECONDS)
            await original(store, name, data)

        if "/labels-" in name:
            cache[name] = memoryview(bytes(data))
            store.names.add(name)  # A coordinator repeats a task whose result is in no inventory.
            store._on_change(InventoryChange(added=[name]))
            tasks.append(asyncio.create_task(write_behind()))
        else:
            await original(store, name, data)

    @wrap_attribute(set_attribute, ShareStore, "read")
    async def read(original, store, name):
        return cache[name] if name in cache else await original(store, name)


def ignore_verdicts(set_attribute):
    """Bug: every upload passes its validation."""
    set_attribute(row_validation, "require_zero", lambda *_: None)


def release_small_clusters(set_attribute):
    """Bug: no center is withheld."""
    set_attribute(JobParameters, "get_release_size", lambda *_: 1)


def ignore_revocations_in_clients(set_attribute):
    """Bug: clients keep sending shares to a revoked worker."""
    set_attribute(Revocations, "add_ids", lambda *_: False)


def trust_local_clock(set_attribute):
    """Bug: one coordinator's clock decides seals and deletions."""
    set_attribute(ClusterClock, "has_time_passed", lambda clock, timestamp: clock.get_local_time() >= timestamp)


PATCHES = {
    patch.__name__: patch
    for patch in (
        skew_clock,
        corrupt_values,
        record_mask_uses,
        use_engines,
        record_attempt_kinds,
        speculate_on_small_uploads,
        prepare_next_jobs,
        replay_frames,
        use_many_slices,
        stop_in_role,
        isolate_from_peers,
        delay_updates,
        partition_coordinators,
        duplicate_requests,
        delay_commits,
        ignore_tags,
        skip_checks,
        acknowledge_before_quorum,
        commit_before_storage,
        ignore_verdicts,
        release_small_clusters,
        ignore_revocations_in_clients,
        trust_local_clock,
    )
}


def install_patches(monkeypatch, names):
    """Apply the patches `names` to this process and to those that it starts, until `monkeypatch` is undone."""
    directory = Path(__file__).parent
    monkeypatch.setenv("PYTHONPATH", f"{directory / 'site'}{os.pathsep}{directory.parents[1]}", prepend=os.pathsep)
    monkeypatch.setenv("FAULT_PATCHES", ",".join(names))
    for name in names:
        PATCHES[name](monkeypatch.setattr)
