"""Proxy selection, and CONNECT against a scripted server. tests/cli/test_proxy.py uses a real proxy."""

import asyncio
import base64
import contextlib
import os

import psutil
import pytest

from coded_kmeans.errors import InvalidInputError, PermissionDeniedError, UnavailableError
from coded_kmeans.net import tls
from coded_kmeans.net.addresses import parse_address
from coded_kmeans.net.interface import Identity
from coded_kmeans.net.proxy import Proxy, select_proxy
from coded_kmeans.net.tls import TlsNetwork

WORKER, WORKER_ADDRESS = Identity("worker", "0"), "worker.test:7403"
ESTABLISHED = b"HTTP/1.0 200 Connection established\r\nProxy-Agent: test\r\n\r\n"


@pytest.fixture(autouse=True)
def clear_proxy_variables(monkeypatch):
    for name in [name for name in os.environ if name.lower().endswith("_proxy")]:
        monkeypatch.delenv(name)


@pytest.mark.parametrize(
    ("no_proxy", "host", "is_direct"),
    [
        ("", "a.example.net", False),
        ("", "192.0.2.1", False),
        ("", "localhost", True),
        ("", "127.8.9.10", True),
        ("", "::1", True),
        ("other.test, *", "a.example.net", True),
        ("other.test, EXAMPLE.net", "a.example.net", True),
        (".example.net", "a.example.net", True),
        ("*.example.net", "a.example.net", True),
        ("ample.net,,", "a.example.net", False),
        ("a.example.net:7403", "a.example.net", True),
        ("a.example.net:443", "a.example.net", False),
        ("192.0.2.1", "192.0.2.1", True),
        ("2001:db8::/32,192.0.2.0/25", "192.0.2.127", True),
        ("2001:db8::/32,192.0.2.0/25", "192.0.2.128", False),
        ("2001:db8::/32,192.0.2.0/25", "2001:db8::7", True),
        ("[2001:db8::7]", "2001:db8::7", True),
        ("[2001:DB8:0::7]:7403", "2001:db8::7", True),
        ("[2001:db8::7]:443", "2001:db8::7", False),
        ("[2001:db8::8]", "2001:db8::7", False),
        ("[2001:db8::]/32", "2001:db8::7", True),
        ("2001:db8::7:7403", "2001:db8::7", False),
        ("2001:db8::7:7403", "2001:db8::7:7403", True),
        ("[2001:db8::7]:443", "2001:db8::7:443", False),
        ("192.0.2.1:7403", "192.0.2.1", True),
        ("192.0.2.1:443", "192.0.2.1", False),
    ],
)
def test_no_proxy_and_loopback_hosts_are_direct(monkeypatch, no_proxy, host, is_direct):
    monkeypatch.setenv("HTTPS_PROXY", "http://proxy.test:3128")
    monkeypatch.setenv("NO_PROXY", no_proxy)
    assert select_proxy(host, 7403) == (None if is_direct else Proxy("proxy.test:3128", None))


def test_lower_case_variable_takes_precedence_and_other_variables_are_ignored(monkeypatch):
    for name in ("HTTP_PROXY", "ALL_PROXY"):
        monkeypatch.setenv(name, "http://other.test")
    assert select_proxy("a.example.net", 7403) is None
    monkeypatch.setenv("HTTPS_PROXY", "upper.test:3128")
    assert select_proxy("a.example.net", 7403).address == "upper.test:3128"
    monkeypatch.setenv("https_proxy", "http://[2001:db8::1]/")
    assert select_proxy("a.example.net", 7403).address == "[2001:db8::1]:80"


@pytest.mark.parametrize(
    "url",
    [
        "https://user:hunter2@proxy.test",
        "socks5://user:hunter2@proxy.test:1080",
        "http://user:hunter2@",
        "http://user:hunter2@proxy.test:65536",
        "http://user:hunter2@[proxy",
        "http://user:hunter2",
        "http://hunter2:123/4@proxy.test",
        "http://hunter2:123#4@proxy.test",
    ],
)
def test_invalid_url_is_refused_without_its_credentials_and_only_if_it_is_needed(monkeypatch, url):
    monkeypatch.setenv("HTTPS_PROXY", url)
    assert select_proxy("127.0.0.1", 7403) is None
    with pytest.raises(InvalidInputError, match="HTTPS_PROXY must have the form") as error:
        select_proxy("a.example.net", 7403)
    assert "hunter2" not in str(error.value) and error.value.__context__ is None


async def start_scripted_proxy(harness, response, target_address=None):
    """Return a client's network and the proxy's requests. A `response` of None leaves the request unanswered."""
    requests = []

    async def forward_bytes(reader, writer):
        with contextlib.closing(writer):
            while data := await reader.read(2**16):
                writer.write(data)

    async def serve_client(reader, writer):
        with contextlib.closing(writer), contextlib.suppress(OSError, asyncio.CancelledError):
            requests.append(await reader.readuntil(b"\r\n\r\n"))
            if response is None:
                await reader.read()
            for byte in response or b"":  # The client receives the response in many segments.
                writer.write(bytes([byte]))
                await writer.drain()
                await asyncio.sleep(0)
            if target_address:
                target_reader, target_writer = await asyncio.open_connection(*parse_address(target_address))
                await asyncio.gather(forward_bytes(reader, target_writer), forward_bytes(target_reader, writer))

    harness.resources.append(server := await asyncio.start_server(serve_client, "127.0.0.1", 0))
    proxy = Proxy.parse_url(f"http://bank%5Cuser:hunter2%40%C3%A4@127.0.0.1:{server.sockets[0].getsockname()[1]}")
    assert "Basic" not in repr(proxy)
    return TlsNetwork(*harness.issue_certificate("holder", "a"), lambda *_: proxy), requests


@pytest.mark.parametrize(
    "response",
    [
        ESTABLISHED,
        b"HTTP/1.1 100 Continue\r\n\r\nHTTP/1.1 204 OK\r\n\r\n",
        b"HTTP/1.1 200 OK\r\nTransfer-Encoding: chunked\r\nContent-Length: 5\r\n\r\n",
        b"HTTP/1.1 200 OK\r\ntransfer-encoding: identity\r\nTransfer-Encoding: gzip,\r\n chunked\r\n\r\n",
        b"HTTP/1.1 200 OK\r\nContent-Length: -1\r\n\r\n",
    ],
)
def test_both_ends_of_a_tunnel_authenticate_each_other(harness, response):
    async def run_test():
        address, accepted = await harness.start_server()
        network, requests = await start_scripted_proxy(harness, response, address)
        harness.resources.append(client := await network.connect(WORKER_ADDRESS, WORKER))
        server = harness.start_endpoint(await accepted.get())
        assert (client.peer, server.connection.peer) == (WORKER, Identity("holder", "a"))
        harness.start_endpoint(client).connection.send(b"header", payload := os.urandom(2**20))
        await harness.wait_until(lambda: server.frames)
        assert server.frames == [(b"header", payload)]
        assert requests[0].split(b"\r\n")[:-2] == [
            b"CONNECT worker.test:7403 HTTP/1.1",
            b"Host: worker.test:7403",
            b"Proxy-Authorization: Basic " + base64.b64encode("bank\\user:hunter2@ä".encode()),
        ]
        # The proxy connects to worker 0 whichever address is requested.
        with pytest.raises(PermissionDeniedError, match=r"through proxy .* has the certificate of worker '0'"):
            await network.connect("other.test:7403", Identity("worker", "1"))

    harness.run_test(run_test)


def test_proxy_that_terminates_tls_is_refused(harness):
    async def run_test():
        authority = type(harness.authority).create("proxy")
        interceptor = TlsNetwork(*harness.issue_certificate(*WORKER, authority))
        accepted, address = [], harness.reserve_address()
        harness.resources.append(await interceptor.listen(address, accepted.append))
        network, _ = await start_scripted_proxy(harness, ESTABLISHED, address)
        with pytest.raises(PermissionDeniedError, match=r"through proxy .* is not valid under this cluster's CA"):
            await network.connect(WORKER_ADDRESS, WORKER)
        assert accepted == []

    harness.run_test(run_test)


@pytest.mark.parametrize(
    ("response", "error_type", "message"),
    [
        (b"HTTP/1.1 407 hunter2\r\n\r\n", PermissionDeniedError, "407 Proxy Authentication Required; set HTTPS_PROXY"),
        (b"HTTP/1.1 407 hunter2\r\nTransfer-Encoding: identity\r\n\r\n", PermissionDeniedError, "set HTTPS_PROXY"),
        (b"HTTP/1.1 403 hunter2\r\n\r\n", PermissionDeniedError, "CONNECT worker.test:7403 with status 403 Forbidden"),
        (b"HTTP/1.1 503 hunter2\r\n\r\n", UnavailableError, "through proxy .* status 503 Service Unavailable"),
        (b"HTTP/1.1 302 hunter2\r\nLocation: /\r\n\r\n", UnavailableError, "status 302 Found"),
        (b"hunter2\r\n\r\n", UnavailableError, "no valid HTTP response"),
        (b"HTTP/1.1 200 OK\r\nhunter2: " + b"x" * 70_000, UnavailableError, "no valid HTTP response"),
        (b"", UnavailableError, "no valid HTTP response"),
        (None, UnavailableError, "no response within 1 seconds"),
    ],
    ids=[
        "407",
        "407 with Transfer-Encoding",
        "403",
        "503",
        "302",
        "not HTTP",
        "endless header",
        "closed",
        "unanswered",
    ],
)
def test_failed_tunnel_names_the_cause_and_closes_its_socket(harness, monkeypatch, response, error_type, message):
    if response is None:
        monkeypatch.setattr(tls, "CONNECT_TIMEOUT_SECONDS", 1)

    async def run_test():
        network, _ = await start_scripted_proxy(harness, response)
        descriptor_count = psutil.Process().num_fds()
        with pytest.raises(error_type, match=message) as error:
            await network.connect(WORKER_ADDRESS, WORKER)
        assert "hunter2" not in str(error.value)
        await harness.wait_until(lambda: psutil.Process().num_fds() <= descriptor_count + 1)  # libuv reserves one.

    harness.run_test(run_test)
