"""Faults and planted bugs that need a change inside a process. Each takes a function with the signature of setattr."""

import asyncio
import functools
import os
import random
import sys
import time
from pathlib import Path

from coded_kmeans.api.frames import ATTEMPT_ID_BYTES
from coded_kmeans.api.requests import Segment
from coded_kmeans.api.tasks import ValidateTask
from coded_kmeans.client.connections.revocations import Revocations
from coded_kmeans.client.transfer import share_writer, upload
from coded_kmeans.coding.lagrange import LagrangeCode
from coded_kmeans.coordinator.handlers import uploads
from coded_kmeans.coordinator.maintenance import validation
from coded_kmeans.coordinator.maintenance.jobs import JobMaintenance
from coded_kmeans.coordinator.service import Coordinator
from coded_kmeans.coordinator.state.cluster.clock import ClusterClock
from coded_kmeans.coordinator.state.uploads import storage_checks
from coded_kmeans.coordinator.state.uploads.staging import Staging
from coded_kmeans.lloyd import commitment, update
from coded_kmeans.lloyd import validation as row_validation
from coded_kmeans.lloyd.parameters import JobParameters
from coded_kmeans.mpc.conversion import coordinates
from coded_kmeans.mpc.runtime.session import DIGEST_BYTES
from coded_kmeans.net.mesh import Mesh
from coded_kmeans.planning import programs
from coded_kmeans.worker.attempt import WorkerAttempt
from coded_kmeans.worker.router import FrameRouter
from coded_kmeans.worker.service import Worker
from coded_kmeans.worker.shares import ShareStore
from tests.simulation.bit_flips import create_flipping_methods, get_stage

CLOCK_OFFSET_FILE_NAME = "clock-offset"
CORRUPTION_FILE_NAME = "corruption"
PERMANENT_CORRUPTION = "permanent"
MASK_LOG_FILE_NAME = "mask-uses"
FLIP_PROBABILITY = 0.01
WRITE_BEHIND_SECONDS = 600


def wrap_attribute(set_attribute, owner, name):
    """Return a decorator that replaces `owner.name`. The replacement receives the original as its first argument."""
    original = getattr(owner, name)

    def install_replacement(replacement):
        set_attribute(owner, name, lambda *arguments, **options: replacement(original, *arguments, **options))

    return install_replacement


def get_control_path(file_name):
    """Return the path of a file beside this process's configuration, through which the harness controls a fault."""
    return Path(sys.argv[1]).with_name(file_name)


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


def ignore_tags(set_attribute):
    """Bug: a frame's attempt id and digest are ignored, and so are inconsistent answers, results and row counts.

    Validations keep their digests. They would otherwise refuse every upload, and no job would have a result.
    """

    @wrap_attribute(set_attribute, FrameRouter, "route_frame")
    def route_frame(original, router, worker_index, header, payload):
        attempt_id = header[:ATTEMPT_ID_BYTES]
        if router.is_known(attempt_id) and attempt_id not in router.attempts and router.attempts:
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

    skip_checks(set_attribute)


def skip_checks(set_attribute):
    """Bug: inconsistent answers, dealt coordinates, results and row counts are ignored."""
    wrap_attribute(set_attribute, LagrangeCode, "_build_parity_checks")(lambda original, *each: original(*each) * 0)
    for module in (coordinates, programs):
        wrap_attribute(set_attribute, module, "verify_shares")(lambda *_: None)
    wrap_attribute(set_attribute, update, "open_and_compare")(lambda *_: None)


def acknowledge_before_quorum(set_attribute):
    """Bug: one receipt completes a segment, and the staged shares become the job's rows without a validation."""
    wrap_attribute(set_attribute, share_writer, "is_quorum_decided")(lambda original, calls, _: original(calls, 1))
    wrap_attribute(set_attribute, share_writer, "check_quorum")(lambda *_: None)
    wrap_attribute(set_attribute, commitment, "count_commitment_elements")(lambda *_: 0)
    set_attribute(upload, "compute_commitments", lambda shares, group: share_writer.create_empty_commitments(shares))
    wrap_attribute(set_attribute, uploads, "has_receipt_quorum")(lambda *_: True)
    wrap_attribute(set_attribute, storage_checks, "_is_stored")(lambda *_: True)
    wrap_attribute(set_attribute, uploads, "plan_validations")(lambda *_: asyncio.sleep(0, []))
    wrap_attribute(set_attribute, validation, "_is_on_quorum")(lambda *_: True)
    wrap_attribute(set_attribute, JobMaintenance, "_list_unused_names")(lambda *_: set())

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
        replay_frames,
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
