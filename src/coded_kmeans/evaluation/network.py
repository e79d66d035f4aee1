"""Measures plain TCP between the workers of a group: the duration of a small hop, and all-to-all throughput.

Every worker's host runs this at about the same time. The connections have no TLS, and carry only the public cluster
id, a worker index, zero bytes and measurements. They never reach a worker process.
"""

import asyncio
import contextlib
import functools
import hashlib
import selectors
import socket
import statistics
import struct
import threading
import time
from collections.abc import Callable, Iterable
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import msgspec
import numpy as np
import psutil

from coded_kmeans.api.config import WorkerConfig, load_config
from coded_kmeans.cluster.configuration_check import check_stored_configurations
from coded_kmeans.errors import InvalidInputError, UnavailableError
from coded_kmeans.net.addresses import create_server_socket, parse_address

GREETING = struct.Struct("<16sI")
"""A digest of the cluster id and the duration, and the sender's worker index."""
HOP_COUNT = 50
HOP_BYTES = 100
CHUNK_BYTES = 2**18
WARM_UP_FRACTION = 0.25
"""Traffic runs this much longer than the measured time, at the start, until the socket buffers are full."""
REDIAL_DELAY_SECONDS = 0.25


class WorkerRates(msgspec.Struct):
    worker_index: int
    address: str
    sent_megabytes_per_second: float
    """As counted by the receivers."""
    received_megabytes_per_second: float
    hop_milliseconds: float


class Percentiles(msgspec.Struct):
    minimum: float
    percentile_10: float
    percentile_50: float


class GroupRates(msgspec.Struct):
    group_index: int
    sent_megabytes_per_second: Percentiles
    received_megabytes_per_second: Percentiles
    hop_milliseconds: float
    """The median over hops and then over workers."""
    core_seconds_per_gigabyte: float
    """The median host's CPU time outside this process, per GB sent: interrupts, a tunnel, and any other load."""
    workers: list[WorkerRates]


def _read_other_core_seconds() -> float:
    """Return the host's CPU time outside this process. `user` and `nice` include the time of guests."""
    times = psutil.cpu_times()._asdict()
    return sum(times.get(name, 0.0) for name in ("user", "nice", "system", "irq", "softirq")) - time.process_time()


class _Participant:
    """Takes the role of one worker."""

    def __init__(self, config: WorkerConfig, port_offset: int, duration_seconds: float, timeout_seconds: float) -> None:
        cluster = check_stored_configurations(config.cluster.parent)
        self._index, self._duration_seconds, self._timeout_seconds = config.index, duration_seconds, timeout_seconds
        shape = cluster.shape
        self._group_index = next(
            (index for index, members in enumerate(shape.groups) if config.index in members), cluster.group_count
        )
        hosts = [parse_address(address)[0] for address in cluster.worker_addresses]
        self._host_worker_count = max([hosts[each] for each in shape.members].count(hosts[config.index]), 1)
        self.is_spare = self._group_index >= cluster.group_count
        members = () if self.is_spare else sorted(shape.groups[self._group_index])
        self._addresses = {index: _offset_address(cluster.worker_addresses[index], port_offset) for index in members}
        remote_indexes = {index for index in members if hosts[index] != hosts[config.index]}
        # Loopback is much faster than a link, so it is measured only if the whole group is on this host.
        self._measured_indexes = remote_indexes or set(members)
        self._routes = config.create_routes(cluster)
        self._listen_address = _offset_address(config.listen_address, port_offset)
        self._digest = hashlib.sha256(f"{cluster.cluster_id}/{duration_seconds}".encode()).digest()[:16]
        self._sockets: dict[int, socket.socket] = {}
        self._cleanup = contextlib.ExitStack()

    def measure_rates(self, barrier: threading.Barrier) -> GroupRates:
        """Wait at `barrier`, which this host's participants share, after each hop.

        Groups that share hosts then advance together, and measure their throughput at the same time.
        """
        with self._cleanup:
            self._cleanup.push(lambda error_type, *_: barrier.abort() if error_type else None)
            asyncio.run(self._connect_peers())
            hop_seconds = []
            for _ in range(1 + HOP_COUNT):
                hop_seconds.append(self._run_hop())
                barrier.wait()
            results = self._measure_throughput(statistics.median(hop_seconds[1:]))
        rates, core_counts, hop_milliseconds = results[:, :-2] / 1e6, results[:, -2], results[:, -1] * 1e3
        sent, received = rates.sum(axis=0), rates.sum(axis=1)
        core_seconds = round(float(np.median(core_counts) / np.median(sent)) * 1e3, 2)
        rows = np.column_stack([sent, received, hop_milliseconds]).round(2).tolist()
        workers = [
            WorkerRates(index, host, *row)
            for (index, (host, _)), row in zip(self._addresses.items(), rows, strict=True)
        ]
        sent_summary, received_summary = (
            Percentiles(*np.percentile(each, [0, 10, 50]).round(2).tolist()) for each in (sent, received)
        )
        median_milliseconds = round(float(np.median(hop_milliseconds)), 2)
        return GroupRates(self._group_index, sent_summary, received_summary, median_milliseconds, core_seconds, workers)

    async def _connect_peers(self) -> None:
        """The worker with the higher index dials."""
        loop, is_complete = asyncio.get_running_loop(), asyncio.Event()

        async def exchange_greetings(tcp_socket: socket.socket, expected_indexes: Iterable[int]) -> None:
            with tcp_socket, contextlib.suppress(OSError):
                await loop.sock_sendall(tcp_socket, GREETING.pack(self._digest, self._index))
                greeting = b""
                while len(greeting) < GREETING.size:
                    if not (data := await loop.sock_recv(tcp_socket, GREETING.size - len(greeting))):
                        return
                    greeting += data
                digest, index = GREETING.unpack(greeting)
                if digest == self._digest and index in expected_indexes and index not in self._sockets:
                    tcp_socket.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
                    self._sockets[index] = self._cleanup.enter_context(tcp_socket.dup())
                    if len(self._sockets) == len(self._addresses) - 1:
                        is_complete.set()

        async def dial_peer(index: int) -> None:
            host, port = self._addresses[index]
            while index not in self._sockets:
                with contextlib.suppress(OSError):
                    entries = await loop.getaddrinfo(self._routes.get(host, host), port, type=socket.SOCK_STREAM)
                    family, *_, address = min(entries, key=lambda entry: entry[0] != socket.AF_INET)
                    with socket.socket(family) as tcp_socket:
                        tcp_socket.setblocking(False)
                        await loop.sock_connect(tcp_socket, address)
                        await exchange_greetings(tcp_socket, [index])
                await asyncio.sleep(REDIAL_DELAY_SECONDS)

        async def accept_peers(listener: socket.socket) -> None:
            higher_indexes = [index for index in self._addresses if index > self._index]
            while True:
                tasks.append(
                    loop.create_task(exchange_greetings((await loop.sock_accept(listener))[0], higher_indexes))
                )

        try:
            listener = create_server_socket(*self._listen_address)
        except OSError as error:
            raise UnavailableError(f"{error.strerror}; choose another port offset") from error
        with listener:
            listener.setblocking(False)
            tasks = [loop.create_task(dial_peer(index)) for index in self._addresses if index < self._index]
            tasks.append(loop.create_task(accept_peers(listener)))
            try:
                await asyncio.wait_for(is_complete.wait(), self._timeout_seconds)
            except TimeoutError:
                raise self._create_timeout_error(set(self._addresses) - {self._index, *self._sockets}) from None
            finally:
                for task in tasks:
                    task.cancel()
                await asyncio.wait(tasks)

    def _create_timeout_error(self, indexes: Iterable[int]) -> UnavailableError:
        return UnavailableError(
            f"no response from the hosts of workers {sorted(indexes)} within {self._timeout_seconds:g} seconds; "
            "every host must run this command with the same options, and its port must be open"
        )

    def _poll_sockets(self, event: int, handle_socket: Callable[[int, socket.socket], bool]) -> None:
        """Call `handle_socket` with each ready socket and its worker index, until it has returned True for all."""
        with selectors.DefaultSelector() as selector:
            for index, tcp_socket in self._sockets.items():
                selector.register(tcp_socket, event, index)
            while selector.get_map():
                if not (results := selector.select(self._timeout_seconds)):
                    raise self._create_timeout_error(key.data for key in selector.get_map().values())
                for key, _ in results:
                    try:
                        if handle_socket(key.data, self._sockets[key.data]):
                            selector.unregister(key.fileobj)
                    except BlockingIOError:
                        pass
                    except OSError as error:
                        raise UnavailableError(f"the connection to the host of worker {key.data} failed") from error

    def _run_hop(self) -> float:
        """Send HOP_BYTES to each peer, wait for as many from each, and return the duration in seconds."""
        start_time, remaining_bytes = time.monotonic(), dict.fromkeys(self._sockets, HOP_BYTES)

        def receive_message(index: int, tcp_socket: socket.socket) -> bool:
            if not (data := tcp_socket.recv(remaining_bytes[index])):
                raise ConnectionResetError
            remaining_bytes[index] -= len(data)
            return not remaining_bytes[index]

        for tcp_socket in self._sockets.values():
            with contextlib.suppress(ConnectionError):  # The read reports it.
                tcp_socket.sendall(bytes(HOP_BYTES))
        self._poll_sockets(selectors.EVENT_READ, receive_message)
        return time.monotonic() - start_time

    def _measure_throughput(self, hop_seconds: float) -> np.ndarray:
        """Return one row per worker: its bytes per second from each, the host's other busy cores, and `hop_seconds`.

        Each stream is zero bytes until the end time, and then the sender's row.
        """
        initial_time, initial_core_seconds = time.monotonic(), _read_other_core_seconds()
        start_time = initial_time + WARM_UP_FRACTION * self._duration_seconds
        end_time = start_time + self._duration_seconds
        zeros, buffer = bytes(CHUNK_BYTES), memoryview(bytearray(CHUNK_BYTES))
        received_bytes = dict.fromkeys(self._addresses, 0)
        row_bytes = 8 * (len(self._addresses) + 2)
        stream_ends, unsent_rows = dict.fromkeys(self._addresses, b""), dict[int, bytes]()

        @functools.cache
        def encode_row() -> bytes:
            rates = [count / self._duration_seconds for count in received_bytes.values()]
            core_count = max(_read_other_core_seconds() - initial_core_seconds, 0) / (time.monotonic() - initial_time)
            return np.array([*rates, core_count / self._host_worker_count, hop_seconds], "<f8").tobytes()

        def send_chunk(index: int, tcp_socket: socket.socket) -> bool:
            if index not in self._measured_indexes or time.monotonic() >= end_time:
                return True
            tcp_socket.send(zeros)
            return False

        def send_row(index: int, tcp_socket: socket.socket) -> bool:
            row = unsent_rows.get(index) or encode_row()
            unsent_rows[index] = row[tcp_socket.send(row) :]
            if not unsent_rows[index]:
                tcp_socket.shutdown(socket.SHUT_WR)
            return not unsent_rows[index]

        def receive_chunk(index: int, tcp_socket: socket.socket) -> bool:
            data = buffer[: tcp_socket.recv_into(buffer)]
            if index in self._measured_indexes and start_time <= time.monotonic() < end_time:
                received_bytes[index] += len(data)
            stream_ends[index] = (stream_ends[index] + data[-row_bytes:])[-row_bytes:]
            if not data and not (len(stream_ends[index]) == row_bytes and any(stream_ends[index][-8:])):
                raise ConnectionResetError  # A complete row ends with a positive `hop_seconds`.
            return not data

        def send_streams() -> None:
            self._poll_sockets(selectors.EVENT_WRITE, send_chunk)
            self._poll_sockets(selectors.EVENT_WRITE, send_row)

        with ThreadPoolExecutor(1) as executor:
            sender = executor.submit(send_streams)
            self._poll_sockets(selectors.EVENT_READ, receive_chunk)
            sender.result()
        stream_ends[self._index] = encode_row()
        return np.array([np.frombuffer(row, "<f8") for row in stream_ends.values()])


def _offset_address(address: str, port_offset: int) -> tuple[str, int]:
    host, port = parse_address(address)
    if not 0 < port + port_offset < 2**16:
        raise InvalidInputError(f"port {port} of {host} plus the port offset {port_offset} is not within 1 to 65535")
    return host, port + port_offset


def measure_network(
    directory: Path, port_offset: int, duration_seconds: float, timeout_seconds: float
) -> list[GroupRates]:
    """Take the role of each worker of the bundle `directory`, except spares. Return the results of their groups."""
    configs = [load_config(path, WorkerConfig) for path in sorted(directory.glob("workers/*/config.toml"))]
    if not configs:
        raise InvalidInputError(f"{directory} is not a cluster directory or bundle with a worker")
    participants = [_Participant(config, port_offset, duration_seconds, timeout_seconds) for config in configs]
    if not (members := [each for each in participants if not each.is_spare]):
        return []
    barrier = threading.Barrier(len(members))
    with ThreadPoolExecutor(len(members)) as executor:
        futures = [executor.submit(each.measure_rates, barrier) for each in members]
    results = [each.result() for each in futures if not isinstance(each.exception(), threading.BrokenBarrierError)]
    groups = {result.group_index: result for result in results}
    return [groups[index] for index in sorted(groups)]
