"""Routes frames from other workers to attempts. A frame may arrive before its plan or after its attempt ended."""

import asyncio
from dataclasses import dataclass, field

from coded_kmeans.api.frames import parse_header
from coded_kmeans.net.interface import Buffer
from coded_kmeans.worker.attempt import WorkerAttempt
from coded_kmeans.worker.pair_keys import PairKeys

ENDED_ATTEMPT_LIMIT = 4096
EARLY_FRAME_SECONDS = 60.0
FRAME_OVERHEAD_BYTES = 256


@dataclass
class _EarlyFrames:
    expiry: asyncio.TimerHandle
    frames: list[tuple[int, bytes, Buffer]] = field(default_factory=list)
    byte_count: int = 0


class FrameRouter:
    def __init__(self, early_byte_limit: int, keys: PairKeys | None = None) -> None:
        self.attempts: dict[bytes, WorkerAttempt] = {}
        self.keys = keys or PairKeys()
        self._early: dict[bytes, _EarlyFrames] = {}
        self._early_bytes_left = early_byte_limit
        self._ended: dict[bytes, None] = {}

    def route_frame(self, worker_index: int, header: bytes, payload: Buffer) -> None:
        attempt_id, tag = parse_header(header)
        if not tag:
            self.keys.record_key(worker_index, header, payload)
            return
        if attempt := self.attempts.get(attempt_id):
            attempt.receive(worker_index, tag, payload)
            return
        byte_count = len(header) + len(payload) + FRAME_OVERHEAD_BYTES
        if attempt_id in self._ended or byte_count > self._early_bytes_left:
            return
        if attempt_id not in self._early:
            expiry = asyncio.get_running_loop().call_later(EARLY_FRAME_SECONDS, self._take_early_frames, attempt_id)
            self._early[attempt_id] = _EarlyFrames(expiry)
        self._early[attempt_id].frames.append((worker_index, tag, payload))
        self._early[attempt_id].byte_count += byte_count
        self._early_bytes_left -= byte_count

    def _take_early_frames(self, attempt_id: bytes) -> list[tuple[int, bytes, Buffer]]:
        if (early := self._early.pop(attempt_id, None)) is None:
            return []
        early.expiry.cancel()
        self._early_bytes_left += early.byte_count
        return early.frames

    def is_known(self, attempt_id: bytes) -> bool:
        return attempt_id in self.attempts or attempt_id in self._ended

    def add_attempt(self, attempt: WorkerAttempt) -> None:
        self.attempts[attempt.plan.attempt_id] = attempt
        for frame in self._take_early_frames(attempt.plan.attempt_id):
            attempt.receive(*frame)

    def end_attempt(self, attempt_id: bytes) -> None:
        if attempt := self.attempts.pop(attempt_id, None):
            attempt.end()
        self._take_early_frames(attempt_id)
        self._ended[attempt_id] = None
        if len(self._ended) > ENDED_ATTEMPT_LIMIT:
            del self._ended[next(iter(self._ended))]
