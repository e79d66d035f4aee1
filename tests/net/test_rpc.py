import asyncio

import msgspec
import pytest

from coded_kmeans import errors
from coded_kmeans.errors import CodedKMeansError, InvalidInputError, UnavailableError
from coded_kmeans.net import rpc
from coded_kmeans.net.interface import MAXIMUM_HEADER_BYTES
from coded_kmeans.net.rpc import RpcClient, serve_requests


class Echo(msgspec.Struct, tag=True):
    text: str = ""
    is_blocking: bool = False


class Fail(msgspec.Struct, tag=True):
    class_name: str
    message: str


class Unknown(msgspec.Struct, tag=True):
    pass


class Service:
    def __init__(self, connection):
        self.connection = connection
        self.is_released = asyncio.Event()
        self.started_texts = []
        self.finished_count = 0
        serve_requests(connection, Echo | Fail, self.handle_request)

    async def handle_request(self, peer, request, payload):
        if isinstance(request, Fail):
            raise getattr(errors, request.class_name, KeyError)(request.message)
        self.started_texts.append(request.text)
        if request.is_blocking:
            await self.is_released.wait()
        self.finished_count += 1
        return Echo(f"{peer.role} {request.text}"), payload


async def start_service(harness):
    client, server = await harness.connect_pair("holder")
    return RpcClient(client), Service(server)


def test_concurrent_calls_complete_out_of_order(harness):
    @harness.run_test
    async def _():
        client, service = await start_service(harness)
        blocked_call = asyncio.create_task(client.call(Echo("first", True), Echo))
        results = await asyncio.gather(*(client.call(Echo(str(index)), Echo, bytes(index)) for index in range(300)))
        assert results == [(Echo(f"holder {index}"), bytes(index)) for index in range(300)]
        assert not blocked_call.done()
        service.is_released.set()
        assert await blocked_call == (Echo("holder first"), b"")


def test_errors_keep_class_and_message_unless_unexpected(harness, caplog):
    @harness.run_test
    async def _():
        client, _ = await start_service(harness)
        for class_name in (name for name in vars(errors) if name.endswith("Error")):
            with pytest.raises(CodedKMeansError, match=r"^job é$") as raised:
                await client.call(Fail(class_name, "job é"), Echo)
            assert type(raised.value).__name__ == class_name
        with pytest.raises(CodedKMeansError, match="internal error in Fail") as raised:
            await client.call(Fail("KeyError", "secret-value"), Echo)
        assert "KeyError" in caplog.text
        assert "handle_request" in caplog.text
        assert "secret-value" not in caplog.text + str(raised.value)


def test_invalid_messages_leave_the_connection_usable(harness):
    @harness.run_test
    async def _():
        client, _ = await start_service(harness)
        for request in (Unknown(), Echo(5), Echo(msgspec.Raw(b"\xa1\xff")), Echo("x" * MAXIMUM_HEADER_BYTES)):
            with pytest.raises(InvalidInputError):
                await client.call(request, Echo)
        with pytest.raises(CodedKMeansError, match="invalid response to Echo"):
            await client.call(Echo(), Fail)
        assert await client.call(Echo("a"), Echo) == (Echo("holder a"), b"")


def test_header_without_envelope_closes_the_connection(harness):
    @harness.run_test
    async def _():
        client, server = await harness.connect_pair()
        Service(server)
        client.send(b"short")
        await harness.wait_until(lambda: server.is_closed)


def test_close_fails_calls_but_does_not_cancel_handlers(harness):
    @harness.run_test
    async def _():
        client, service = await start_service(harness)
        call = asyncio.create_task(client.call(Echo(is_blocking=True), Echo))
        await harness.wait_until(lambda: service.started_texts)
        service.connection.close()
        with pytest.raises(UnavailableError):
            await call
        assert client.is_closed
        with pytest.raises(UnavailableError):
            await client.call(Echo(), Echo)
        service.is_released.set()
        await harness.wait_until(lambda: service.finished_count)


def test_cancellation_discards_the_queued_request(harness):
    @harness.run_test
    async def _():
        connection, server = await harness.connect_pair()
        client = RpcClient(connection)
        calls = [asyncio.create_task(client.call(Echo(text), Echo, bytes(2**23))) for text in "abc"]
        await asyncio.sleep(0)
        calls[0].cancel()
        calls[1].cancel()
        service = Service(server)
        assert (await calls[2])[0] == Echo("worker c")
        assert service.started_texts == ["a", "c"]


@pytest.mark.parametrize(("request_count", "payload_bytes"), [(rpc.MAXIMUM_ACTIVE_REQUESTS, 0), (4, 2**25)])
def test_active_requests_are_bounded(harness, request_count, payload_bytes):
    @harness.run_test
    async def _():
        client, service = await start_service(harness)
        payload = bytes(payload_bytes)
        calls = asyncio.gather(*(client.call(Echo(is_blocking=True), Echo, payload) for _ in range(request_count)))
        await harness.wait_until(lambda: len(service.started_texts) == request_count)
        with pytest.raises(UnavailableError, match=f"{request_count} active requests"):
            await client.call(Echo(), Echo)
        service.is_released.set()
        await calls
        await client.call(Echo(), Echo)


def test_client_that_reads_no_responses_is_refused_and_then_disconnected(harness, monkeypatch):
    monkeypatch.setattr(rpc, "MAXIMUM_UNSENT_RESPONSE_BYTES", 2**20)

    @harness.run_test
    async def _():
        client, server = await harness.connect_pair()
        service = Service(server)
        header = rpc.ENVELOPE.pack(0, False) + msgspec.msgpack.encode(Echo())
        client.send(header, bytes(2**24))
        await harness.wait_until(lambda: service.finished_count)
        for _ in range(rpc.MAXIMUM_UNSENT_REFUSALS + 1):
            client.send(header)
        await harness.wait_until(lambda: server.is_closed)
        assert service.finished_count == 1
