"""The reading of one object from a group. Nothing is decoded from shares that disagree in any element."""

import asyncio
import contextlib
import itertools
import logging
from collections.abc import Callable

import numpy as np

from coded_kmeans.api.requests import ResultLocation
from coded_kmeans.api.worker_requests import ReadCenters, ReadLabels, ReadStatistics
from coded_kmeans.client.connections.peers import WorkerCall, check_quorum
from coded_kmeans.client.connections.session import Session
from coded_kmeans.client.connections.task_scope import TaskScope
from coded_kmeans.coding.error_location import find_wrong_positions
from coded_kmeans.coding.group import SURPLUS_COUNT, GroupParameters
from coded_kmeans.coding.lagrange import Shares, get_code
from coded_kmeans.errors import CodedKMeansError, UnavailableError
from coded_kmeans.fields.field import Array
from coded_kmeans.fields.prime import PRIME_FIELD
from coded_kmeans.lloyd.layout import ObjectFormat
from coded_kmeans.net.interface import Buffer

QUORUM_TIMEOUT_SECONDS = 5.0
"""The wait, without progress, for optional shares among the first Q. It expires only with more than S workers down."""
SURPLUS_TIMEOUT_SECONDS = 0.25
"""The wait for optional shares beyond the first Q."""

logger = logging.getLogger(__name__)


def get_result_group(session: Session, location: ResultLocation) -> GroupParameters:
    return session.cluster.select_shape(location.shape_number).get_group(location.surplus_count)


class ShareReader:
    """Sends `request` to all workers of a group. `decode` raises UnavailableError if its shares are inconsistent."""

    def __init__(
        self,
        session: Session,
        location: ResultLocation,
        group_index: int,
        request: ReadCenters | ReadStatistics | ReadLabels,
        share_format: ObjectFormat,
        decode: Callable[[Shares], Array],
    ) -> None:
        self._session, self._request, self._format, self._decode = session, request, share_format, decode
        self._group, self._timeout_seconds = get_result_group(session, location), session.timeout_seconds
        self._worker_indexes, self._unverified_workers = location.groups[group_index], location.unverified_workers
        self._operation = f"read iteration {request.iteration} from group {group_index}"
        self._calls = [WorkerCall(session.get_worker(index)) for index in self._worker_indexes]
        self._checked_count = self._group.degree + 1 + SURPLUS_COUNT
        self._shares: dict[int, Buffer] = {}
        """By position, in the order of arrival."""
        self._scope = TaskScope()

    async def read_object(self) -> Array:
        """Decode from D + 3 shares. A job with E < 2 needs only D + 2 if no more arrive."""
        required_count = self._group.decoding_count
        async with self._scope as scope:
            for position in range(len(self._calls)):
                scope.start_task(self._read_share(position))
            await self._session.wait_for_quorum(scope, self._calls, required_count, self._get_progress)
            check_quorum(self._calls, required_count, self._operation)
            await self._wait_for_optional_shares(self._checked_count)
            with contextlib.suppress(UnavailableError):
                return await self._decode_shares(self._shares)
            shares = await self._select_correct_shares()
        return await self._decode_shares(shares)

    async def _select_correct_shares(self) -> Shares:
        """Return all shares but the wrong ones. Wait for further shares until those are identified with certainty."""
        await self._wait_for_optional_shares(self._group.size)
        code = get_code(self._format.field, self._group)
        while True:
            shares = dict(self._shares)
            positions = await asyncio.to_thread(find_wrong_positions, code, shares, self._group.degree)
            if positions is not None:
                break
            await self._wait_for_shares(len(shares) + 1, self._get_progress, self._timeout_seconds)
            if len(self._shares) == len(shares):
                if self._scope.task_count:
                    self._session.close_worker_connections()
                raise UnavailableError(
                    f"cannot {self._operation}: the shares of {len(shares)} of {len(self._calls)} workers are "
                    "inconsistent, and too few agree to identify the wrong ones"
                )
        if wrong_workers := sorted(self._worker_indexes[position] for position in positions):
            logger.warning("excluded the wrong shares of workers %s to %s", wrong_workers, self._operation)
        return {position: share for position, share in shares.items() if position not in positions}

    async def _decode_shares(self, shares: Shares) -> Array:
        """Decode the first and the last D + 3 of `shares`. The comparison detects a fault in this process."""
        first, second = await asyncio.gather(
            *(
                asyncio.to_thread(self._decode, dict(itertools.islice(items, self._checked_count)))
                for items in (shares.items(), reversed(list(shares.items())))
            )
        )
        if not np.array_equal(first, second):
            raise UnavailableError(f"cannot {self._operation}: two decodings of consistent shares differ")
        return first

    async def _wait_for_optional_shares(self, share_count: int) -> None:
        timeout_seconds = min(QUORUM_TIMEOUT_SECONDS, self._timeout_seconds)
        await self._wait_for_shares(min(share_count, self._group.quorum), self._get_progress, timeout_seconds)
        await self._wait_for_shares(share_count, self._shares.__len__, SURPLUS_TIMEOUT_SECONDS)

    async def _wait_for_shares(
        self, share_count: int, get_progress: Callable[[], object], timeout_seconds: float
    ) -> None:
        """Return once there are `share_count` shares, every worker has answered, or `get_progress` stays constant."""
        await self._scope.wait_while_progressing(
            lambda: len(self._shares) >= share_count or self._scope.task_count == 0,
            get_progress,
            timeout_seconds,
        )

    def _get_progress(self) -> object:
        """Include moving bytes, because on a slow link all shares arrive in parallel and complete late."""
        return len(self._shares), [call.get_progress() for call in self._calls]

    async def _read_share(self, position: int) -> None:
        call = self._calls[position]
        if self._worker_indexes[position] in self._unverified_workers:
            call.error = UnavailableError("it is excluded as faulty, or not verified since a metadata recovery")
            return
        await call.run(self._request, self._scope.notify_waiters)
        if (share := call.response_payload) is None:
            return
        if defect := self._find_defect(share):
            call.response_payload, call.error = None, CodedKMeansError(defect)
        else:
            self._shares[position] = share

    def _find_defect(self, share: Buffer) -> str | None:
        field, byte_count = self._format.field, self._format.byte_count
        if len(share) != byte_count:
            return f"the share has {len(share)} bytes, expected {byte_count}"
        if field is PRIME_FIELD and np.frombuffer(share, field.dtype).max() >= field.characteristic:
            return "the share has a value that is not a field element"
        return None
