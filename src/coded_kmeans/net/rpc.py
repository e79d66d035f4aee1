"""Multiplexed requests and responses on a `Connection`.

A frame's header is an envelope (request id, error flag) followed by a MessagePack message. Bulk data is the payload.
"""

import asyncio
import itertools
import logging
import struct
from collections.abc import Awaitable, Callable
from typing import Any, TypeAlias, TypeVar

import msgspec

from coded_kmeans import errors
from coded_kmeans.errors import CodedKMeansError, InvalidInputError, UnavailableError
from coded_kmeans.net.diagnostics import describe_exception
from coded_kmeans.net.interface import MAXIMUM_HEADER_BYTES, MAXIMUM_PAYLOAD_BYTES, Buffer, Connection, Identity

# Limits per connection. The request or response that crosses a byte limit is still admitted.
MAXIMUM_ACTIVE_REQUESTS = 1024
MAXIMUM_ACTIVE_REQUEST_BYTES = 128 * 2**20
MAXIMUM_UNSENT_RESPONSE_BYTES = 128 * 2**20
MAXIMUM_UNSENT_REFUSALS = 16384
"""A client that keeps sending requests without reading responses is disconnected after this many refusals."""

ENVELOPE = struct.Struct("<Q?")
_ERROR_CLASSES = {
    name: value
    for name, value in vars(errors).items()
    if isinstance(value, type) and issubclass(value, CodedKMeansError)
}
_DECODE_ERRORS = (msgspec.DecodeError, UnicodeDecodeError, RecursionError)

R = TypeVar("R")
RequestHandler: TypeAlias = Callable[[Identity, Any, Buffer], Awaitable[tuple[msgspec.Struct, Buffer]]]

logger = logging.getLogger(__name__)
_handler_tasks: set[asyncio.Task[None]] = set()
"""The event loop references tasks weakly, and a handler must outlive its connection."""


class _ErrorResponse(msgspec.Struct):
    class_name: str
    message: str


class RpcClient:
    """The calling side. It starts `connection` and has no timeouts of its own."""

    def __init__(self, connection: Connection) -> None:
        self._connection = connection
        self._request_ids = itertools.count()
        self._responses: dict[int, asyncio.Future[tuple[bool, bytes, Buffer] | None]] = {}
        connection.start(self._handle_response, self._abort_calls)

    @property
    def is_closed(self) -> bool:
        return self._connection.is_closed

    def close(self) -> None:
        self._connection.close()

    async def call(self, request: msgspec.Struct, response_type: type[R], payload: Buffer = b"") -> tuple[R, Buffer]:
        """Return the response and its payload, or raise the handler's error.

        Raises UnavailableError if the connection closes. Cancellation drops the request if it is still queued.
        """
        role, name = self._connection.peer
        if self.is_closed:
            raise UnavailableError(f"the connection to {role} {name} is closed")
        request_id = next(self._request_ids)
        header = _encode_header(request_id, request, payload)
        future = self._responses[request_id] = asyncio.get_running_loop().create_future()
        try:
            self._connection.send(header, payload, header[: ENVELOPE.size])
            response = await future
        except asyncio.CancelledError:
            self._connection.discard(header[: ENVELOPE.size])
            raise
        finally:
            del self._responses[request_id]
        if response is None:
            raise UnavailableError(f"the connection to {role} {name} closed during {type(request).__name__}")
        is_error, message, response_payload = response
        try:
            if not is_error:
                return msgspec.msgpack.decode(message, type=response_type), response_payload
            failure = msgspec.msgpack.decode(message, type=_ErrorResponse)
        except _DECODE_ERRORS as error:
            raise CodedKMeansError(
                f"invalid response to {type(request).__name__} from {role} {name}: {error}"
            ) from None
        raise _ERROR_CLASSES.get(failure.class_name, CodedKMeansError)(failure.message)

    def _handle_response(self, header: bytes, payload: Buffer) -> None:
        request_id, is_error = _decode_envelope(header)
        future = self._responses.get(request_id)
        if future is not None and not future.done():
            future.set_result((is_error, header[ENVELOPE.size :], payload))

    def _abort_calls(self) -> None:
        for future in self._responses.values():
            if not future.done():
                future.set_result(None)


def serve_requests(connection: Connection, request_type: Any, handler: RequestHandler) -> None:
    """Start `connection` and run `handler` in one task per request. `request_type` is a tagged msgspec union.

    Handlers are not cancelled when the connection closes.
    """
    connection.start(_RpcServer(connection, request_type, handler).handle_request, lambda: None)


class _RpcServer:
    def __init__(self, connection: Connection, request_type: Any, handler: RequestHandler) -> None:
        self._connection = connection
        self._decoder = msgspec.msgpack.Decoder(request_type)
        self._handler = handler
        self._active_count = 0
        self._active_bytes = 0
        self._unsent_refusal_count = 0

    def handle_request(self, header: bytes, payload: Buffer) -> None:
        request_id, _ = _decode_envelope(header)
        try:
            self._check_unsent_bytes()
            if self._active_count >= MAXIMUM_ACTIVE_REQUESTS or self._active_bytes >= MAXIMUM_ACTIVE_REQUEST_BYTES:
                raise UnavailableError(
                    f"the connection has {self._active_count} active requests of {self._active_bytes} bytes; "
                    f"the limits are {MAXIMUM_ACTIVE_REQUESTS} and {MAXIMUM_ACTIVE_REQUEST_BYTES}"
                )
            request = self._decoder.decode(header[ENVELOPE.size :])
        except UnavailableError as error:
            self._send_error(request_id, error)
        except _DECODE_ERRORS as error:
            self._send_error(request_id, InvalidInputError(f"invalid request: {error!s:.500}"))
        else:
            request_bytes = len(header) + len(payload)
            self._active_count += 1
            self._active_bytes += request_bytes
            task = asyncio.create_task(self._run_handler(request_id, request, payload, request_bytes))
            _handler_tasks.add(task)
            task.add_done_callback(_handler_tasks.discard)

    async def _run_handler(self, request_id: int, request: Any, payload: Buffer, request_bytes: int) -> None:
        request_name = type(request).__name__
        try:
            response, response_payload = await self._handler(self._connection.peer, request, payload)
            self._check_unsent_bytes()
            self._connection.send(_encode_header(request_id, response, response_payload), response_payload)
        except CodedKMeansError as error:
            self._send_error(request_id, error)
        except asyncio.CancelledError:
            self._send_error(request_id, UnavailableError(f"the server cancelled {request_name}"))
            raise
        except Exception as error:
            logger.error("%s from %s %r failed: %s", request_name, *self._connection.peer, describe_exception(error))
            self._send_error(request_id, CodedKMeansError(f"internal error in {request_name}; see the server's log"))
        finally:
            self._active_count -= 1
            self._active_bytes -= request_bytes

    def _check_unsent_bytes(self) -> None:
        unsent_bytes = self._connection.queued_bytes
        if unsent_bytes < MAXIMUM_UNSENT_RESPONSE_BYTES:
            self._unsent_refusal_count = 0
            return
        self._unsent_refusal_count += 1
        if self._unsent_refusal_count > MAXIMUM_UNSENT_REFUSALS:
            self._connection.close()
        raise UnavailableError(
            f"the connection has {unsent_bytes} bytes of unsent responses; the limit is {MAXIMUM_UNSENT_RESPONSE_BYTES}"
        )

    def _send_error(self, request_id: int, error: CodedKMeansError) -> None:
        """Send `error` as its nearest base class that `errors` defines."""
        class_name = next(base.__name__ for base in type(error).__mro__ if base in _ERROR_CLASSES.values())
        message = str(error).encode(errors="backslashreplace").decode()
        self._connection.send(
            ENVELOPE.pack(request_id, True) + msgspec.msgpack.encode(_ErrorResponse(class_name, message))
        )


def _encode_header(request_id: int, message: msgspec.Struct, payload: Buffer) -> bytes:
    header = ENVELOPE.pack(request_id, False) + msgspec.msgpack.encode(message)
    if len(header) > MAXIMUM_HEADER_BYTES or len(payload) > MAXIMUM_PAYLOAD_BYTES:
        raise InvalidInputError(
            f"{type(message).__name__} with header_bytes={len(header)} and payload_bytes={len(payload)} "
            f"exceeds the limits of {MAXIMUM_HEADER_BYTES} and {MAXIMUM_PAYLOAD_BYTES}"
        )
    return header


def _decode_envelope(header: bytes) -> tuple[int, bool]:
    if len(header) < ENVELOPE.size:
        raise InvalidInputError(f"RPC header has {len(header)} bytes, expected at least {ENVELOPE.size}")
    request_id, is_error = ENVELOPE.unpack_from(header)
    return request_id, is_error
