"""The replicated metadata store: etcd, through its JSON gateway.

Idempotent requests are hedged: when a member fails or is slow, the next one gets the same request. A read counts once a
majority of the members has returned the same contents at the same revision. Members answer from their own state, so
that takes one round trip. All clients of a store must therefore have the same endpoints.

A transaction goes to a member that has just agreed with a majority. It takes effect at most once (`etcd_transaction`),
so after an error or a delay a copy goes to a member that has a leader. Its outcome counts once a majority has it.
"""

import asyncio
import hashlib
import math
import ssl
from base64 import b64decode
from collections.abc import AsyncIterator, Collection, Iterable, Mapping, Sequence

import aiohttp
import msgspec

from coded_kmeans.errors import UnavailableError
from coded_kmeans.metadata.etcd_majority import MemberResponse, Message, find_majority, list_missing_reads
from coded_kmeans.metadata.etcd_transaction import RECEIPT_REQUEST, Transaction, encode_bytes
from coded_kmeans.metadata.interface import SUPPORTED_ETCD_RELEASES, Entry, KeyRange
from coded_kmeans.metadata.keys import MAXIMUM_OPERATION_COUNT, check_transaction, get_key_range
from coded_kmeans.net.addresses import NO_ROUTES, Routes, parse_address, route_address

REQUEST_TIMEOUT_SECONDS = 10.0
SESSION_BYTES = 2**35
"""The connections are replaced after this much traffic, far below the usage limit of a TLS key."""

_HEDGE_DELAY_SECONDS = 0.3
_MINIMUM_RETRY_DELAY_SECONDS = 0.002
_MAXIMUM_RETRY_DELAY_SECONDS = 0.05
_RANKING_INTERVAL_SECONDS = 5.0
"""How often a read goes to all members, to find the nearest ones."""
_PAGE_ENTRY_COUNT = 4096
_RANGE_COUNT_PER_REQUEST = MAXIMUM_OPERATION_COUNT
_HTTP_HEADER_BYTES = 1024
"""An upper bound for the headers of a request and its response."""
_RECENT_READ_SECONDS = 0.25
"""A transaction that starts within this time of a read's end needs no read of its own."""
_COPY_DELAY_SECONDS = 0.5
_MAXIMUM_COPY_COUNT = 3


class _ResponseTooLargeError(Exception):
    """The gateway of older releases, such as 3.4.16, limits a response to 4 MiB."""


class EtcdStore:
    """Implements MetadataStore. `endpoints` are the members' `host:port` client addresses."""

    def __init__(self, endpoints: Sequence[str], ssl_context: ssl.SSLContext, routes: Routes = NO_ROUTES) -> None:
        self._endpoints = list(endpoints)
        """The members whose responses counted last are first, and of these the nearest."""
        self._next_ranking_time = 0.0
        self._ssl_context, self._routes = ssl_context, routes
        self._cluster_id: str | None = None
        """That of the last response of a majority."""
        self._revision, self._last_read_time = 0, -math.inf
        """The latest revision that a majority has returned, and the end of the last read of `MetadataStore`."""
        self._loss_count = 0
        """How often a read has found the store replaced or rolled back."""
        self._session: aiohttp.ClientSession | None = None
        self._session_bytes = 0
        self._closing_tasks: set[asyncio.Task[None]] = set()
        self._is_closed = False
        self._requests: set[asyncio.Task[Message]] = set()

    async def get(self, key: str) -> Entry | None:
        entries = await self._read_range(*get_key_range(key, "", key + "\0")) if key else []
        return entries[0] if entries else None

    async def get_range(self, prefix: str, start: str = "", limit: int | None = None, end: str = "") -> list[Entry]:
        return await self._read_range(*get_key_range(prefix, start, end), limit)

    async def get_ranges(self, ranges: Sequence[KeyRange]) -> list[list[Entry]]:
        """Send one request for the first page of up to _RANGE_COUNT_PER_REQUEST ranges."""
        key_ranges, results, revision = [get_key_range(*each) for each in ranges], [], 0
        for index in range(0, len(key_ranges), _RANGE_COUNT_PER_REQUEST):
            chunk = key_ranges[index : index + _RANGE_COUNT_PER_REQUEST]
            request = {"ranges": [_create_range_request(*each) for each in chunk]}
            try:
                response = await self._post_hedged("kv/txn", _set_revision(request, revision))
                pages: Sequence[Message | None] = response.ranges
            except _ResponseTooLargeError:
                response = await self._post_hedged("kv/range", _set_revision(RECEIPT_REQUEST, revision))
                pages = [None] * len(chunk)
            revision = response.revision
            for (start, end), page in zip(chunk, pages, strict=True):
                entries = _decode_entries(page or {})
                if page is None or page.get("more"):
                    start = entries[-1].key.encode() + b"\0" if entries else start
                    entries += [entry async for entry in self._iterate_range(start, end, revision=revision)]
                results.append(entries)
        return results

    async def transact(
        self, conditions: Mapping[str, int], writes: Mapping[str, bytes | None], lease: int | None = None
    ) -> int | None:
        check_transaction(conditions, writes)
        while True:
            is_read_recent = asyncio.get_running_loop().time() < self._last_read_time + _RECENT_READ_SECONDS
            endpoint = self._endpoints[0] if is_read_recent else (await self._confirm_leader())[0]
            transaction = Transaction(conditions, writes, lease, self._revision)
            endpoint, response = await self._send_transaction(endpoint, transaction.request)
            if not response:
                if lease is not None and await self.renew_lease(lease):
                    raise _create_divergence_error(endpoint)
                return None
            revision, has_succeeded = await self._confirm_outcome(transaction, endpoint, response)
            if has_succeeded is not None:
                return revision if has_succeeded else None

    async def grant_lease(self, ttl_seconds: int) -> int:
        """Hedging may grant additional leases. They have no keys, and expire."""
        await self._confirm_leader()
        response = await self._post_hedged("lease/grant", {"TTL": str(ttl_seconds)})
        return int(response.message["ID"])

    async def renew_lease(self, lease: int) -> bool:
        """A leader renews without asking the quorum, so its answer counts only if it was the leader throughout."""
        _, term = await self._confirm_leader()
        while True:
            response = (await self._post_hedged("lease/keepalive", {"ID": str(lease)})).message
            previous_term, (_, term) = term, await self._confirm_leader()
            if int(response["result"]["header"]["raft_term"]) == previous_term == term:
                break
        if int(response["result"].get("TTL", 0)) > 0:
            return True
        await self.revoke_lease(lease)  # A divergent leader never expires a lease that only the other members have.
        return False

    async def revoke_lease(self, lease: int) -> None:
        await self._confirm_leader()
        await self._post_hedged("lease/revoke", {"ID": str(lease)})
        await self._confirm_leader()  # A majority has then deleted the keys.

    async def close(self) -> None:
        self._is_closed = True
        if self._requests:
            await asyncio.wait(self._requests, timeout=_HEDGE_DELAY_SECONDS)
        if self._session:
            await self._session.close()
        await asyncio.gather(*self._closing_tasks)

    async def probe_members(self) -> dict[str, bool]:
        """Return by endpoint whether it answers a linearizable read. If a majority answers, one must also agree."""

        async def read_receipts(reads: Iterable[tuple[str, int]]) -> list[MemberResponse]:
            queries = (self._query_member(each, "kv/range", RECEIPT_REQUEST, revision) for each, revision in reads)
            results = await asyncio.gather(*queries, return_exceptions=True)
            return [result for result in results if isinstance(result, MemberResponse)]

        responses = await read_receipts((each, 0) for each in self._endpoints)
        if 2 * len(responses) > len(self._endpoints):
            responses += await read_receipts(list_missing_reads(responses))
            responses = find_majority(responses, len(self._endpoints))
        healthy_endpoints = {each.endpoint for each in responses}
        return {each: each in healthy_endpoints for each in sorted(self._endpoints)}

    async def compute_digest(self, revision: int) -> bytes:
        """Return the SHA-256 of the entries at `revision`."""
        digest = hashlib.sha256()
        async for entry in self._iterate_range(*get_key_range("", "", ""), revision=revision):
            digest.update(msgspec.msgpack.encode(entry))
        return digest.digest()

    async def _send_transaction(self, endpoint: str, request: Message) -> tuple[str, Message]:
        """Return the first response to any copy of `request`, and its endpoint. The first copy goes to `endpoint`."""
        loss_count = self._loss_count

        async def send_copy(endpoint: str | None) -> tuple[str, Message]:
            endpoint = endpoint or (await self._confirm_leader())[0]
            if self._loss_count != loss_count:
                raise UnavailableError("the etcd store lost writes during a transaction")
            return endpoint, await self._post(endpoint, "kv/txn", request)

        copies = [asyncio.create_task(send_copy(endpoint))]
        try:
            while pending := [copy for copy in copies if not copy.done()]:
                delay_seconds = len(copies) * _COPY_DELAY_SECONDS if len(copies) < _MAXIMUM_COPY_COUNT else None
                await asyncio.wait(pending, timeout=delay_seconds, return_when=asyncio.FIRST_COMPLETED)
                for copy in copies:
                    if copy.done() and not isinstance(copy.exception(), UnavailableError):
                        return copy.result()
                if delay_seconds:
                    copies.append(asyncio.create_task(send_copy(None)))
            return copies[-1].result()
        finally:
            for copy in copies:
                copy.cancel()
            await asyncio.gather(*copies, return_exceptions=True)

    async def _confirm_outcome(
        self, transaction: Transaction, endpoint: str, response: Message
    ) -> tuple[int, bool | None]:
        """Return as `Transaction.parse_slot`, for the transaction's own write if a majority has one."""
        message = response["responses"][-1]["response_range"] | {"header": response["header"]}
        slot = MemberResponse(endpoint, int(response["header"]["revision"]), message)
        request = _set_revision(transaction.slot_request, slot.revision)
        if slot not in await self._collect_responses("kv/range", request, [slot]):
            raise _create_divergence_error(endpoint)
        while True:
            revision, has_succeeded = transaction.parse_slot(slot.message)
            if has_succeeded is not None or revision <= transaction.base_revision + 1:
                return revision, has_succeeded
            slot = await self._post_hedged("kv/range", _set_revision(transaction.slot_request, revision - 1))

    async def _confirm_leader(self) -> tuple[str, int]:
        """Return an endpoint that has the majority's last receipt and a leader with a quorum, and the Raft term.

        A member forwards writes to its leader and, if that one is lost, waits 7 seconds. Reads fail over sooner.
        """
        # Every majority includes one of these. The nearest member is among them.
        endpoints = {self._endpoints[0], *self._endpoints[1 + len(self._endpoints) // 2 :]}
        responses = await self._collect_responses("kv/range", RECEIPT_REQUEST, linearizable_endpoints=endpoints)
        response = next(each for each in responses if each.endpoint in endpoints)
        return response.endpoint, int(response.message["header"]["raft_term"])

    async def _read_range(self, start: bytes, end: bytes, limit: int | None = None) -> list[Entry]:
        return [entry async for entry in self._iterate_range(start, end, limit)][:limit]

    async def _iterate_range(
        self, start: bytes, end: bytes, limit: int | None = None, revision: int = 0
    ) -> AsyncIterator[Entry]:
        """Read pages until they have `limit` entries, all at `revision` or, if that is 0, at the first page's."""
        entry_count, request = 0, _create_range_request(start, end, limit)
        while True:
            try:
                response = await self._post_hedged("kv/range", _set_revision(request, revision))
            except _ResponseTooLargeError:
                request["limit"] = max(1, request["limit"] // 4)
                continue
            entries = _decode_entries(response.message)
            entry_count += len(entries)
            for entry in entries:
                yield entry
            if not response.message.get("more") or (limit and entry_count >= limit):
                return
            request["key"], revision = encode_bytes(entries[-1].key.encode() + b"\0"), response.revision

    async def _post_hedged(self, path: str, request: Message) -> MemberResponse:
        return (await self._collect_responses(path, request))[0]

    async def _collect_responses(
        self,
        path: str,
        request: Message,
        known_responses: Sequence[MemberResponse] = (),
        linearizable_endpoints: Collection[str] = (),
    ) -> list[MemberResponse]:
        """Return the equal responses of a majority to a read, oldest first, or the first one to a lease request.

        `linearizable_endpoints` read through their leader. So does a store's only endpoint, which may be a proxy.
        """
        if self._is_closed:
            raise UnavailableError("the etcd store is closed")
        member_count = len(self._endpoints) if (is_read := path.startswith("kv/")) else 1
        responses, minimum_revision = list(known_responses), 0 if "revision" in request else self._revision
        states = {each.endpoint: f"etcd {each.endpoint}: answered" for each in responses}
        unused_endpoints = iter([each for each in self._endpoints if each not in states])
        results: asyncio.Queue[MemberResponse | Exception] = asyncio.Queue()
        tasks: dict[tuple[str, int], asyncio.Task[None]] = {}

        async def post_until_answered(endpoint: str, revision: int) -> None:
            options = {"serializable": True} if member_count > 1 and endpoint not in linearizable_endpoints else {}
            delay_seconds = _MINIMUM_RETRY_DELAY_SECONDS
            while True:
                try:
                    return results.put_nowait(await self._query_member(endpoint, path, request | options, revision))
                except UnavailableError as error:  # Also from a member that has yet to apply the requested revision.
                    states[endpoint] = str(error)
                    start_next_endpoint()
                    await asyncio.sleep(delay_seconds)
                    delay_seconds = min(2 * delay_seconds, _MAXIMUM_RETRY_DELAY_SECONDS)
                except Exception as error:
                    return results.put_nowait(error)

        def start_next_endpoint() -> None:
            if endpoint := next(unused_endpoints, None):
                states[endpoint] = f"etcd {endpoint}: no response"
                tasks[endpoint, 0] = asyncio.create_task(post_until_answered(endpoint, 0))

        loop = asyncio.get_running_loop()
        is_plain_read = is_read and not (known_responses or linearizable_endpoints)
        if is_ranking := is_plain_read and loop.time() >= self._next_ranking_time:
            self._next_ranking_time = loop.time() + _RANKING_INTERVAL_SECONDS
        for _ in range(member_count if is_ranking else member_count // 2 + 1 - len(responses)):
            start_next_endpoint()
        hedge_indexes = range(1, len(self._endpoints))
        timers = [loop.call_later(index * _HEDGE_DELAY_SECONDS, start_next_endpoint) for index in hedge_indexes]
        try:
            async with asyncio.timeout(REQUEST_TIMEOUT_SECONDS):
                while not (majority := find_majority(responses, member_count)):
                    for read in list_missing_reads(responses) - tasks.keys():
                        tasks[read] = asyncio.create_task(post_until_answered(*read))
                    if len(responses) == len(known_responses) + len(tasks):
                        start_next_endpoint()
                    if isinstance(result := await results.get(), Exception):
                        raise result
                    responses.append(result)
                    states[result.endpoint] = f"etcd {result.endpoint}: answered"
        except TimeoutError:
            raise UnavailableError(
                f"no majority of the etcd members returned the same response within {REQUEST_TIMEOUT_SECONDS:g} "
                f"seconds ({'; '.join(states.values())})"
            ) from None
        finally:
            for timer in timers:
                timer.cancel()
            for task in tasks.values():
                task.cancel()
            await asyncio.gather(*tasks.values(), return_exceptions=True)
        if is_plain_read:
            self._endpoints = list(dict.fromkeys([*(each.endpoint for each in responses), *self._endpoints]))
        self._endpoints.sort(key=lambda endpoint: all(each.endpoint != endpoint for each in majority))
        if is_read:
            self._record_revision(majority[0], minimum_revision)
        if is_plain_read:
            self._last_read_time = loop.time()
        return majority

    def _record_revision(self, response: MemberResponse, minimum_revision: int) -> None:
        """Fail the first request to a new store, because its revisions and leases are those of the previous one."""
        previous_id, self._cluster_id = self._cluster_id, response.cluster_id
        is_replaced = previous_id not in (None, response.cluster_id)
        if is_replaced or response.revision < minimum_revision:
            self._revision, self._loss_count = 0, self._loss_count + 1
        self._revision = max(self._revision, response.revision)
        if is_replaced:
            raise UnavailableError(f"etcd cluster {response.cluster_id} has replaced cluster {previous_id}")

    async def _query_member(self, endpoint: str, path: str, request: Message, revision: int) -> MemberResponse:
        """A positive `revision` is the one to read. The other fields of a request with `ranges` apply to each."""
        body = options = dict(_set_revision(request, revision))
        if ranges := options.pop("ranges", None):
            body = {"success": [{"request_range": each | options} for each in ranges]}
        response = await self._post(endpoint, path, body)
        revision = int(options.get("revision") or response.get("header", {}).get("revision", 0))
        return MemberResponse(endpoint, revision, response)

    async def _post(self, endpoint: str, path: str, request: Message) -> Message:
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

    async def _send_request(self, endpoint: str, path: str, request: Message) -> Message:
        """Send `request` once. Return an empty response if it had no effect because its lease does not exist."""
        request_body = msgspec.json.encode(request)
        url, host = f"https://{route_address(endpoint, self._routes)}/v3/{path}", parse_address(endpoint)[0]
        try:
            async with self._get_session().post(url, data=request_body, server_hostname=host) as http_response:
                response_body = await http_response.read()
            response: Message = msgspec.json.decode(response_body)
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
        if "message larger than max" in message and "compare" not in request and request.get("limit") != 1:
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


async def _close_session_after(session: aiohttp.ClientSession, requests: set[asyncio.Task[Message]]) -> None:
    await asyncio.wait(requests)
    await session.close()


def _create_range_request(start: bytes, end: bytes, limit: int | None = None) -> Message:
    page_size = min(limit or _PAGE_ENTRY_COUNT, _PAGE_ENTRY_COUNT)
    return {"key": encode_bytes(start), "range_end": encode_bytes(end), "limit": page_size}


def _set_revision(request: Message, revision: int) -> Message:
    return request | {"revision": str(revision)} if revision else request


def _decode_entries(page: Message) -> list[Entry]:
    return [
        Entry(b64decode(item["key"]).decode(), b64decode(item.get("value", "")), int(item["mod_revision"]))
        for item in page.get("kvs", ())
    ]


def _create_divergence_error(endpoint: str) -> UnavailableError:
    return UnavailableError(f"etcd {endpoint} contradicts the other members; run `cluster up` on each member's host")
