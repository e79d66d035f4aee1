"""Both ends of an engine process's access to its worker's `ShareStore`. An engine opens no share file."""

import asyncio
import itertools
from collections.abc import Callable, Sequence
from dataclasses import dataclass, field

import msgspec

from coded_kmeans.net.interface import Buffer, Connection
from coded_kmeans.worker.engine_messages import OBJECT_PRIORITY, ObjectContent, StoreCall, StoreMethod, StoreResult
from coded_kmeans.worker.shares import ShareStore

MAXIMUM_QUEUED_BYTES = 32 * 2**20
"""A connection copies its payloads, so the worker process sends further objects only below this backlog."""
DRAIN_POLL_SECONDS = 0.005


@dataclass
class _PendingCall:
    result: asyncio.Future[StoreResult]
    objects: dict[str, memoryview] = field(default_factory=dict)


class StoreClient:
    def __init__(self, connection: Connection) -> None:
        self._connection, self._call_ids = connection, itertools.count()
        self._calls: dict[int, _PendingCall] = {}

    @property
    def has_pending_calls(self) -> bool:
        return bool(self._calls)

    def handle_response(self, message: ObjectContent | StoreResult, payload: Buffer) -> None:
        if (call := self._calls.get(message.call_id)) is None or call.result.done():
            return
        if isinstance(message, ObjectContent):
            call.objects[message.name] = memoryview(payload)
        else:
            call.result.set_result(message)

    async def call_store(
        self, attempt_id: bytes, method: StoreMethod, names: Sequence[str], data: Buffer = b""
    ) -> dict[str, memoryview]:
        """Return the objects that the call has read, or raise the store's OSError."""
        message = StoreCall(next(self._call_ids), attempt_id, method, list(names))
        call = self._calls[message.call_id] = _PendingCall(asyncio.get_running_loop().create_future())
        try:
            self._connection.send(msgspec.msgpack.encode(message), data, priority=OBJECT_PRIORITY)
            result = await call.result
        finally:
            del self._calls[message.call_id]
        if result.error:
            raise OSError(*result.error)
        return call.objects


@dataclass
class RemoteStore:
    """Implements `AttemptStore`. The worker process counts the progress of reads, so `on_progress` is unused."""

    client: StoreClient
    attempt_id: bytes

    async def read(self, name: str) -> memoryview | None:
        return (await self.client.call_store(self.attempt_id, "read", [name])).get(name)

    async def read_objects(
        self, names: Sequence[str], is_required: bool, on_progress: Callable[[], None]
    ) -> list[memoryview | None]:
        method: StoreMethod = "read_required" if is_required else "read_present"
        return list(map((await self.client.call_store(self.attempt_id, method, names)).get, names))

    async def take_masks(self, names: Sequence[str], on_progress: Callable[[], None]) -> dict[str, memoryview] | None:
        masks = await self.client.call_store(self.attempt_id, "take_masks", names)
        return masks if len(masks) == len(names) else None

    async def write(self, name: str, data: Buffer) -> None:
        await self.client.call_store(self.attempt_id, "write", [name], data)

    async def delete(self, names: list[str]) -> None:
        await self.client.call_store(self.attempt_id, "delete", names)


async def _execute_call(
    store: ShareStore, call: StoreCall, payload: Buffer, on_progress: Callable[[], None]
) -> dict[str, memoryview | None]:
    match call.method:
        case "read":
            return {name: await store.read(name) for name in call.names}
        case "read_present" | "read_required":
            objects = await store.read_objects(call.names, call.method == "read_required", on_progress)
            return dict(zip(call.names, objects, strict=True))
        case "take_masks":
            return dict(await store.take_masks(call.names, on_progress) or {})
        case "write":
            await store.write(call.names[0], payload)
        case "delete":
            await store.delete(call.names)
    return {}


async def serve_store_call(
    store: ShareStore, connection: Connection, call: StoreCall, payload: Buffer, on_progress: Callable[[], None]
) -> None:
    """Execute `call` on `store`, and send its objects and its result to the engine at the other end of `connection`."""
    try:
        objects, result = await _execute_call(store, call, payload, on_progress), StoreResult(call.call_id)
    except OSError as error:
        objects, result = {}, StoreResult(call.call_id, (error.errno, error.strerror))
    while objects:
        while connection.queued_bytes > MAXIMUM_QUEUED_BYTES:
            await asyncio.sleep(DRAIN_POLL_SECONDS)
        name, data = objects.popitem()
        if data is not None:
            connection.send(msgspec.msgpack.encode(ObjectContent(call.call_id, name)), data, priority=OBJECT_PRIORITY)
            on_progress()
    connection.send(msgspec.msgpack.encode(result), priority=OBJECT_PRIORITY)
