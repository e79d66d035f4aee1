"""All-to-all hops between local processes over the TLS mesh.

    python benchmarks/mesh.py --workers 24 --payload-bytes 64 4096 204800

In a hop, each worker sends one row of a matrix to each other worker and waits for a frame from all of them.
CPU time is per frame sent plus frame received, including the kernel. The last frame from each peer is verified.
"""

import argparse
import asyncio
import collections
import contextlib
import json
import multiprocessing
import socket
import statistics
import struct
import tempfile
import time
from pathlib import Path

import numpy as np
import psutil
import uvloop

from coded_kmeans.cluster.certificates import CertificateAuthority
from coded_kmeans.net.interface import Identity
from coded_kmeans.net.mesh import Mesh
from coded_kmeans.net.tls import TlsNetwork

HEADER = struct.Struct("<I32x")


def create_row(sender_index, receiver_index, payload_bytes):
    return np.random.default_rng([sender_index, receiver_index]).integers(256, size=payload_bytes, dtype=np.uint8)


class Worker:
    def __init__(self, directory, index, addresses):
        self.index = index
        self.address = addresses[index]
        self.peer_indexes = [(index + offset) % len(addresses) for offset in range(1, len(addresses))]
        self.network = TlsNetwork(directory / "ca.pem", directory / f"{index}.pem", directory / f"{index}.key")
        self.mesh = Mesh(self.network, index, addresses, self.receive_frame)
        self.hop_index = 0
        self.payloads = collections.defaultdict(dict)
        self.is_hop_complete = collections.defaultdict(asyncio.Event)

    def receive_frame(self, sender_index, header, payload):
        (hop_index,) = HEADER.unpack(header)
        payloads = self.payloads[hop_index]
        payloads[sender_index] = payload
        if len(payloads) == len(self.peer_indexes):
            self.is_hop_complete[hop_index].set()

    async def run_hop(self, rows):
        hop_index = self.hop_index = self.hop_index + 1
        header = HEADER.pack(hop_index)
        self.mesh.send_hop(header, zip(self.peer_indexes, (row.data for row in rows), strict=True), header)
        await self.is_hop_complete[hop_index].wait()
        del self.is_hop_complete[hop_index]
        return self.payloads.pop(hop_index)

    async def run_hops(self, rows, hop_count):
        for _ in range(hop_count):
            payloads = await self.run_hop(rows)
        return payloads

    async def measure_hops(self, payload_bytes, arguments, barrier):
        rows = [create_row(self.index, peer_index, payload_bytes) for peer_index in self.peer_indexes]
        await self.run_hop(rows)
        await asyncio.to_thread(barrier.wait)
        start_time, start_cpu_time = time.perf_counter(), time.process_time()
        payloads, *_ = await asyncio.gather(*(self.run_hops(rows, arguments.hops) for _ in range(arguments.batches)))
        hop_count = arguments.hops * arguments.batches
        cpu_seconds, wall_seconds = time.process_time() - start_cpu_time, time.perf_counter() - start_time
        await asyncio.to_thread(barrier.wait)
        for sender_index, payload in payloads.items():
            assert payload == create_row(sender_index, self.index, payload_bytes).tobytes()
        frame_count = hop_count * len(rows)
        return {
            "payload_bytes": payload_bytes,
            "cpu_microseconds_per_frame": 1e6 * cpu_seconds / frame_count,
            "megabytes_per_core_second": 1e-6 * payload_bytes * frame_count / cpu_seconds,
            "megabytes_per_second": 1e-6 * payload_bytes * frame_count / wall_seconds,
            "milliseconds_per_hop": 1e3 * wall_seconds / hop_count,
            "resident_mebibytes": psutil.Process().memory_info().rss / 2**20,
        }

    async def run_benchmark(self, arguments, barrier):
        listener = await self.network.listen(self.address, self.mesh.accept)
        await asyncio.to_thread(barrier.wait)
        start_time, start_cpu_time = time.perf_counter(), time.process_time()
        self.mesh.maintain(self.peer_indexes)
        await self.run_hop(np.zeros((len(self.peer_indexes), 1), np.uint8))
        results = [
            {
                "connect_seconds": time.perf_counter() - start_time,
                "connect_cpu_seconds": time.process_time() - start_cpu_time,
                "socket_count": len(psutil.Process().net_connections("tcp")),
                "resident_mebibytes": psutil.Process().memory_info().rss / 2**20,
            }
        ]
        results += [await self.measure_hops(size, arguments, barrier) for size in arguments.payload_bytes]
        self.mesh.close()
        listener.close()
        return results


def run_worker(directory, index, addresses, arguments, barrier):
    results = uvloop.run(Worker(directory, index, addresses).run_benchmark(arguments, barrier))
    (directory / f"{index}.json").write_text(json.dumps(results))


def allocate_addresses(count):
    with contextlib.ExitStack() as stack:
        sockets = [stack.enter_context(socket.create_server(("127.0.0.1", 0))) for _ in range(count)]
        return [f"127.0.0.1:{server_socket.getsockname()[1]}" for server_socket in sockets]


def main():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("--workers", type=int, default=24)
    parser.add_argument("--hops", type=int, default=100)
    parser.add_argument("--batches", type=int, default=1, help="concurrent sequences of --hops hops")
    parser.add_argument("--payload-bytes", type=int, nargs="+", default=[64, 4096, 32768, 204800])
    arguments = parser.parse_args()
    addresses = allocate_addresses(arguments.workers)
    context = multiprocessing.get_context("fork")
    barrier = context.Barrier(arguments.workers, timeout=600)
    with tempfile.TemporaryDirectory() as directory_name:
        directory = Path(directory_name)
        authority = CertificateAuthority.create("benchmark")
        authority.save(directory / "ca.pem", directory / "ca.key")
        processes = []
        for index in range(arguments.workers):
            authority.issue(Identity("worker", str(index)), directory / f"{index}.pem", directory / f"{index}.key")
            worker_arguments = (directory, index, addresses, arguments, barrier)
            processes.append(context.Process(target=run_worker, args=worker_arguments, daemon=True))
            processes[-1].start()
        while multiprocessing.active_children() and not any(process.exitcode for process in processes):
            time.sleep(0.1)
        if any(process.exitcode for process in processes):
            raise SystemExit("a worker process failed")
        results = [json.loads((directory / f"{index}.json").read_text()) for index in range(arguments.workers)]
    for phase in zip(*results, strict=True):
        print(json.dumps({key: round(statistics.mean(result[key] for result in phase), 2) for key in phase[0]}))


if __name__ == "__main__":
    main()
