"""Faults and planted bugs that need a change inside a process. Each takes a function with the signature of setattr."""

import asyncio
import functools
import os
import sys
import time
from pathlib import Path

from coded_kmeans.api.frames import ATTEMPT_ID_BYTES
from coded_kmeans.api.requests import Segment
from coded_kmeans.api.tasks import ValidateTask
from coded_kmeans.client.transfer import share_writer
from coded_kmeans.coding.lagrange import LagrangeCode
from coded_kmeans.coordinator.handlers import uploads
from coded_kmeans.coordinator.maintenance import validation
from coded_kmeans.coordinator.maintenance.jobs import JobMaintenance
from coded_kmeans.coordinator.service import Coordinator
from coded_kmeans.coordinator.state import storage_checks
from coded_kmeans.coordinator.state.staging import Staging
from coded_kmeans.lloyd import update
from coded_kmeans.mpc.runtime.session import DIGEST_BYTES
from coded_kmeans.net.mesh import Mesh
from coded_kmeans.planning import programs
from coded_kmeans.worker.attempt import WorkerAttempt
from coded_kmeans.worker.router import FrameRouter
from coded_kmeans.worker.shares import ShareStore

CLOCK_OFFSET_FILE_NAME = "clock-offset"
WRITE_BEHIND_SECONDS = 600


def wrap_attribute(set_attribute, owner, name):
    """Return a decorator that replaces `owner.name`. The replacement receives the original as its first argument."""
    original = getattr(owner, name)

    def install_replacement(replacement):
        set_attribute(owner, name, lambda *arguments, **options: replacement(original, *arguments, **options))

    return install_replacement


def skew_clock(set_attribute):
    """Add the seconds in a file beside the coordinator's configuration to its clock."""

    def get_skewed_time(path):
        return time.time() + (float(path.read_text()) if path.exists() else 0)

    @wrap_attribute(set_attribute, Coordinator, "__init__")
    def initialize(original, *arguments, **options):
        path = Path(sys.argv[1]).with_name(CLOCK_OFFSET_FILE_NAME)
        original(*arguments, **options, get_time=functools.partial(get_skewed_time, path))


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

    wrap_attribute(set_attribute, LagrangeCode, "_build_parity_checks")(lambda original, *each: original(*each) * 0)
    wrap_attribute(set_attribute, programs, "verify_shares")(lambda *_: None)
    wrap_attribute(set_attribute, update, "open_and_compare")(lambda *_: None)


def acknowledge_before_quorum(set_attribute):
    """Bug: one receipt completes a segment, and the staged shares become the job's rows without a validation."""
    wrap_attribute(set_attribute, share_writer, "is_quorum_decided")(lambda original, calls, _: original(calls, 1))
    wrap_attribute(set_attribute, share_writer, "check_quorum")(lambda *_: None)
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


PATCHES = {
    patch.__name__: patch
    for patch in (skew_clock, replay_frames, ignore_tags, acknowledge_before_quorum, commit_before_storage)
}


def install_patches(monkeypatch, names):
    """Apply the patches `names` to this process and to those that it starts, until `monkeypatch` is undone."""
    directory = Path(__file__).parent
    monkeypatch.setenv("PYTHONPATH", f"{directory / 'site'}{os.pathsep}{directory.parents[1]}", prepend=os.pathsep)
    monkeypatch.setenv("FAULT_PATCHES", ",".join(names))
    for name in names:
        PATCHES[name](monkeypatch.setattr)
