"""The replicated metadata store: etcd, through its JSON gateway.

Idempotent requests are hedged: when a member fails or is slow, the next one gets the same request, and the first
answer counts. A transaction is not idempotent. It is sent once, to a member that has just answered a linearizable
read, so a member that was already stopped, paused or partitioned never makes its outcome unknown.
"""

import asyncio
import ssl
from base64 import b64decode, b64encode
from collections import deque
from collections.abc import Mapping, Sequence
from typing import Any, TypeAlias

import aiohttp
import msgspec

from coded_kmeans.errors import UnavailableError
from coded_kmeans.metadata.interface import SUPPORTED_ETCD_RELEASES, Entry
from coded_kmeans.metadata.keys import check_transaction, get_key_range

REQUEST_TIMEOUT_SECONDS = 10.0
SESSION_BYTES = 2**35
"""The connections are replaced after this much traffic, far below the usage limit of a TLS key."""

_HEDGE_DELAY_SECONDS = 0.3
_RETRY_DELAY_SECONDS = 0.05
_PAGE_ENTRY_COUNT = 4096
_HTTP_HEADER_BYTES = 1024
"""An upper bound for the headers of a request and its response."""
_RESERVED_KEY = b"\xff"
"""Not valid UTF-8, so it is outside every key range."""

_Message: TypeAlias = dict[str, Any]


class _ResponseTooLargeError(Exception):
    """The gateway of older releases, such as 3.4.16, limits a response to 4 MiB."""


class EtcdStore:
    """Implements MetadataStore. `endpoints` are the members' `host:port` client addresses."""

    def __init__(self, endpoints: Sequence[str], ssl_context: ssl.SSLContext) -> None:
        self._endpoints = deque(endpoints)
        """Rotated so that the member that answered last is first."""
        self._ssl_context = ssl_context
        self._session: aiohttp.ClientSession | None = None
        self._session_bytes = 0
        self._closing_tasks: set[asyncio.Task[None]] = set()
        self._is_closed = False
        self._requests: set[asyncio.Task[_Message]] = set()

    async def get(self, key: str) -> Entry | None:
        entries = await self._read_range(key.encode() or _RESERVED_KEY, key.encode() + b"\0")
        return entries[0] if entries else None

    async def get_range(self, prefix: str, start: str = "", limit: int | None = None, end: str = "") -> list[Entry]:
        return await self._read_range(*get_key_range(prefix, start, end), limit)

    async def transact(
        self, conditions: Mapping[str, int], writes: Mapping[str, bytes | None], lease: int | None = None
    ) -> int | None:
        check_transaction(conditions, writes)
        operations = {key.encode(): value for key, value in writes.items()}
        if lease is not None and all(value is None for value in writes.values()):
            operations[_RESERVED_KEY] = b""  # etcd checks a lease only in a put.
        request = {
            "compare": [
                {"key": _encode_bytes(key.encode()), "target": "MOD", "result": "EQUAL", "mod_revision": str(revision)}
                for key, revision in conditions.items()
            ],
            "success": [
                {"request_delete_range": {"key": _encode_bytes(key)}}
                if value is None
                else {
                    "request_put": {"key": _encode_bytes(key), "value": _encode_bytes(value), "lease": str(lease or 0)}
                }
                for key, value in operations.items()
            ],
        }
        endpoint, _ = await self._confirm_leader()
        response = await self._post(endpoint, "kv/txn", request)
        return int(response["header"]["revision"]) if response.get("succeeded") else None

    async def grant_lease(self, ttl_seconds: int) -> int:
        """Hedging may grant additional leases. They have no keys, and expire."""
        await self._confirm_leader()
        _, response = await self._post_hedged("lease/grant", {"TTL": str(ttl_seconds)})
        return int(response["ID"])

    async def renew_lease(self, lease: int) -> bool:
        """A leader renews without asking the quorum, so its answer counts only if it was the leader throughout."""
        _, term = await self._confirm_leader()
        while True:
            _, response = await self._post_hedged("lease/keepalive", {"ID": str(lease)})
            previous_term, (_, term) = term, await self._confirm_leader()
            if int(response["result"]["header"]["raft_term"]) == previous_term == term:
                return int(response["result"].get("TTL", 0)) > 0

    async def revoke_lease(self, lease: int) -> None:
        await self._confirm_leader()
        await self._post_hedged("lease/revoke", {"ID": str(lease)})

    async def close(self) -> None:
        self._is_closed = True
        if self._requests:
            await asyncio.wait(self._requests, timeout=_HEDGE_DELAY_SECONDS)
        if self._session:
            await self._session.close()
        await asyncio.gather(*self._closing_tasks)

    async def probe_members(self) -> dict[str, bool]:
        """Return by endpoint whether it answers a linearizable read."""
        endpoints, request = sorted(self._endpoints), {"key": _encode_bytes(_RESERVED_KEY)}
        results = await asyncio.gather(
            *(self._post(each, "kv/range", request) for each in endpoints), return_exceptions=True
        )
        return {each: isinstance(result, dict) for each, result in zip(endpoints, results, strict=True)}

    async def _confirm_leader(self) -> tuple[str, int]:
        """Return an endpoint whose leader has a quorum, and the Raft term.

        A member forwards writes to its leader and, if that one is lost, waits 7 seconds. Reads fail over sooner.
        """
        endpoint, response = await self._post_hedged("kv/range", {"key": _encode_bytes(_RESERVED_KEY)})
        return endpoint, int(response["header"]["raft_term"])

    async def _read_range(self, start: bytes, end: bytes, limit: int | None = None) -> list[Entry]:
        """Read in pages, all at the first page's revision."""
        entries: list[Entry] = []
        page_size = min(limit or _PAGE_ENTRY_COUNT, _PAGE_ENTRY_COUNT)
        request: _Message = {"key": _encode_bytes(start), "range_end": _encode_bytes(end), "limit": page_size}
        while True:
            try:
                _, response = await self._post_hedged("kv/range", request)
            except _ResponseTooLargeError:
                request["limit"] = max(1, request["limit"] // 4)
                continue
            entries += (
                Entry(b64decode(item["key"]).decode(), b64decode(item.get("value", "")), int(item["mod_revision"]))
                for item in response.get("kvs", ())
            )
            if not response.get("more") or (limit and len(entries) >= limit):
                return entries[:limit]
            request["key"] = _encode_bytes(entries[-1].key.encode() + b"\0")
            request.setdefault("revision", response["header"]["revision"])

    async def _post_hedged(self, path: str, request: _Message) -> tuple[str, _Message]:
        """Return the first endpoint that answers, and its response."""
        if self._is_closed:
            raise UnavailableError("the etcd store is closed")
        endpoints = list(self._endpoints)
        start_events = [asyncio.Event() for _ in endpoints]
        errors: dict[str, UnavailableError] = {}

        async def post_until_answered(index: int) -> tuple[str, _Message]:
            if index > 0:
                await start_events[index].wait()
            start_next = start_events[(index + 1) % len(endpoints)].set
            timer = asyncio.get_running_loop().call_later(_HEDGE_DELAY_SECONDS, start_next)
            try:
                while True:
                    try:
                        return endpoints[index], await self._post(endpoints[index], path, request)
                    except UnavailableError as error:
                        errors[endpoints[index]] = error
                        start_next()
                        await asyncio.sleep(_RETRY_DELAY_SECONDS)
            finally:
                timer.cancel()

        tasks = [asyncio.create_task(post_until_answered(index)) for index in range(len(endpoints))]
        try:
            done, _ = await asyncio.wait(tasks, timeout=REQUEST_TIMEOUT_SECONDS, return_when=asyncio.FIRST_COMPLETED)
        finally:
            for task in tasks:
                task.cancel()
            await asyncio.gather(*tasks, return_exceptions=True)
        if not done:
            details = "; ".join(str(errors.get(endpoint, f"etcd {endpoint}: no response")) for endpoint in endpoints)
            raise UnavailableError(f"no etcd member answered within {REQUEST_TIMEOUT_SECONDS:g} seconds ({details})")
        endpoint, response = done.pop().result()
        self._endpoints.rotate(-self._endpoints.index(endpoint))
        return endpoint, response

    async def _post(self, endpoint: str, path: str, request: _Message) -> _Message:
        """The request outlives a cancelled caller, until its response or its timeout.

        Cancelling it would close its connection. If a TLS handshake has just ended, uvloop then writes to the closed
        transport and logs "Fatal error on SSL protocol".
        """
        task = asyncio.create_task(self._send_request(endpoint, path, request))
        self._requests.add(task)
        task.add_done_callback(self._requests.discard)
        task.add_done_callback(lambda _: task.cancelled() or task.exception())  # A cancelled caller retrieves no error.
        await asyncio.wait([task])
        return task.result()

    async def _send_request(self, endpoint: str, path: str, request: _Message) -> _Message:
        """Send `request` once. Return an empty response if it had no effect because its lease does not exist."""
        request_body = msgspec.json.encode(request)
        try:
            async with self._get_session().post(f"https://{endpoint}/v3/{path}", data=request_body) as http_response:
                response_body = await http_response.read()
            response: _Message = msgspec.json.decode(response_body)
        except (aiohttp.ClientError, OSError, msgspec.DecodeError) as error:
            message = str(error) or type(error).__name__
            if "ALERT_PROTOCOL_VERSION" in message:
                message = f"the server lacks TLS 1.3; install {SUPPORTED_ETCD_RELEASES}"
            raise UnavailableError(f"etcd {endpoint}: {message}") from error
        self._session_bytes += len(request_body) + len(response_body) + _HTTP_HEADER_BYTES
        if http_response.ok and "error" not in response:
            return response
        message = str(response.get("message") or response.get("error"))
        if message == "etcdserver: requested lease not found":
            return {}
        if path == "kv/range" and "message larger than max" in message and request["limit"] > 1:
            raise _ResponseTooLargeError
        raise UnavailableError(f"etcd {endpoint}: {message}")

    def _get_session(self) -> aiohttp.ClientSession:
        if self._is_closed:
            raise UnavailableError("the etcd store is closed")
        if self._session and self._session_bytes >= SESSION_BYTES:
            task = asyncio.create_task(_close_session_after(self._session, set(self._requests)))
            self._closing_tasks.add(task)
            task.add_done_callback(self._closing_tasks.discard)
            self._session, self._session_bytes = None, 0
        if self._session is None:
            self._session = aiohttp.ClientSession(
                # The limit is per member, so that requests to a paused member cannot delay those to the others.
                connector=aiohttp.TCPConnector(ssl=self._ssl_context, limit=0, limit_per_host=64),
                timeout=aiohttp.ClientTimeout(total=REQUEST_TIMEOUT_SECONDS),
                # A member without a leader then fails at once.
                headers={"Grpc-Metadata-hasleader": "true", "Content-Type": "application/json"},
            )
        return self._session


async def _close_session_after(session: aiohttp.ClientSession, requests: set[asyncio.Task[_Message]]) -> None:
    await asyncio.wait(requests)
    await session.close()


def _encode_bytes(data: bytes) -> str:
    return b64encode(data).decode()
