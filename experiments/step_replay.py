"""Replays the frame sizes of runs with leader masks over plain TCP in the emulated sites (journal/full-uplinks.md).

    python -m experiments.step_replay --runs-per-site 5 --megabits 40 --blocks 250

Nothing is computed or encrypted, and every run repeats forever from a random step. So an idle uplink is due to the
queues and to TCP alone. It needs root.
"""

import argparse
import asyncio
import functools
import json
import random
import socket
import statistics
import struct
import subprocess
import sys
import tempfile
import time
from pathlib import Path
from typing import Any

from tests.sites.network import SiteNetwork, SiteSpec, format_public_address

SITE_COUNT, FIRST_PORT, WARM_UP_SECONDS = 10, 7000, 8
HEADER = struct.Struct("<?III64x")
"""Whether it is a reply, the run, the step, and the length of the payload. The padding stands for the tag and TLS."""
TCP_RTO_MIN_US = 45
COUNTER_NAMES = "TcpOutSegs", "TcpRetransSegs", "TcpExtTCPTimeouts"


class Connection(asyncio.Protocol):
    def __init__(self, site: "Site", worker: int | None) -> None:
        """Without a `worker`, it carries only the runs of its peer."""
        self.site, self.worker, self.buffer = site, worker, bytearray()

    def connection_made(self, transport: Any) -> None:
        self.transport, tcp_socket, options = transport, transport.get_extra_info("socket"), self.site.options
        tcp_socket.setsockopt(socket.IPPROTO_TCP, socket.TCP_CONGESTION, options.congestion_control.encode())
        if options.minimum_rto_ms:
            tcp_socket.setsockopt(socket.IPPROTO_TCP, TCP_RTO_MIN_US, 1000 * options.minimum_rto_ms)
        if self.worker is not None:
            self.site.connections[self.worker].append(self)

    def send_frame(self, is_reply: bool, run_id: int, step: int, size: int) -> None:
        self.transport.write(HEADER.pack(is_reply, run_id, step, size) + bytes(size))

    def data_received(self, data: bytes) -> None:
        self.buffer += data
        while len(self.buffer) >= HEADER.size:
            is_reply, run_id, step, size = HEADER.unpack_from(self.buffer)
            if len(self.buffer) < HEADER.size + size:
                return
            del self.buffer[: HEADER.size + size]
            self.site.payload_bytes += size
            if is_reply:
                self.site.record_reply(run_id, step)
            else:
                self.send_frame(True, run_id, step, self.site.sizes[step % len(self.site.sizes)][0])


class Site:
    """All workers of one site. They have no connections to each other."""

    def __init__(self, options: argparse.Namespace) -> None:
        self.options, self.sizes, self.payload_bytes = options, json.loads(options.sizes), 0
        self.connections: list[list[Connection]] = [[] for _ in range(options.workers_per_site)]
        self.steps = [random.randrange(len(self.sizes)) for _ in range(options.runs_per_site)]
        self.reply_counts = [0] * options.runs_per_site

    def start_step(self, run_id: int) -> None:
        size = self.sizes[self.steps[run_id] % len(self.sizes)][1]
        self.steps[run_id] += 1
        self.reply_counts[run_id] = 0
        connections = self.connections[run_id % len(self.connections)]
        for index, connection in enumerate(random.sample(connections, len(connections))):
            connection.send_frame(False, run_id, self.steps[run_id], size * (index >= len(self.connections)))

    def record_reply(self, run_id: int, step: int) -> None:
        if step == self.steps[run_id]:
            self.reply_counts[run_id] += 1
            if self.reply_counts[run_id] == len(self.connections[0]) - self.options.spare_followers:
                self.start_step(run_id)

    async def run(self) -> None:
        loop, workers = asyncio.get_running_loop(), range(len(self.connections))
        for worker in workers:
            create_connection = functools.partial(Connection, self, None if self.options.separate_replies else worker)
            await loop.create_server(create_connection, "0.0.0.0", FIRST_PORT + worker)
        print(flush=True)
        await asyncio.to_thread(input)
        index = self.options.site_index
        peers = {*range(1, SITE_COUNT + 1)} - {index} if self.options.separate_replies else range(1, index)
        await asyncio.gather(
            *(
                loop.create_connection(functools.partial(Connection, self, own), address, FIRST_PORT + other)
                for address in map(format_public_address, peers)
                for own in workers
                for other in workers
            )
        )
        while min(map(len, self.connections)) < (SITE_COUNT - 1) * len(workers):
            await asyncio.sleep(0.1)
        print(flush=True)
        await asyncio.to_thread(input)
        for run_id in range(len(self.steps)):
            self.start_step(run_id)
        while await asyncio.to_thread(sys.stdin.readline):
            print(self.payload_bytes, flush=True)


def list_step_sizes(block_count: int) -> list[tuple[int, int]]:
    """Return each step's reply and dealing in the main job, scaled to slices of `block_count` blocks."""
    from experiments.tournament_costs import MAIN_GROUP, create_batch
    from experiments.tournament_model import build_slice_program

    program = build_slice_program("leader", 4, MAIN_GROUP)
    scale = block_count * program.slice_count / create_batch(MAIN_GROUP, 4, "leader").block_count
    return [
        (int(scale * each.reply.byte_count), int(scale * sum(part.byte_count for part in each.dealings)))
        for each in program.exchanges
    ]


def measure_replay(options: argparse.Namespace, network: SiteNetwork) -> dict[str, float]:
    root, sizes = Path(__file__).parents[1], json.dumps(list_step_sizes(options.blocks))
    command = "env", f"PYTHONPATH={root}", sys.executable, __file__, *sys.argv[1:], "--sizes", sizes, "--site-index"
    pipes = {"stdin": subprocess.PIPE, "stdout": subprocess.PIPE}
    processes = [network.start_command(index, 1, *command, index, **pipes) for index in network.sites]

    def exchange_lines() -> list[str]:
        for process in processes:
            print(file=process.stdin, flush=True)
        return [process.stdout.readline() for process in processes]

    def read_counters() -> list[float]:
        text = network.run_command(1, 1, "nstat", "--json", "-asz", *COUNTER_NAMES).stdout
        counters = list(map(json.loads(text)["kernel"].get, COUNTER_NAMES))
        wire_bytes = statistics.fmean(map(network.read_wire_bytes, network.sites))
        return [time.monotonic(), wire_bytes, statistics.fmean(map(int, exchange_lines())), *counters]

    try:
        for process in processes:
            process.stdout.readline()
        exchange_lines()
        for process in processes:
            print(file=process.stdin, flush=True)
        time.sleep(WARM_UP_SECONDS)
        initial = read_counters()
        time.sleep(options.seconds)
        seconds, wire_bytes, payload_bytes, segment_count, repeated_count, timeout_count = (
            last - first for first, last in zip(initial, read_counters(), strict=True)
        )
    finally:
        for process in processes:
            process.kill()
    capacity_bytes = 125_000 * options.megabits * seconds
    return {
        "uplink_utilization": round(wire_bytes / capacity_bytes, 3),
        "payload_utilization": round(payload_bytes / capacity_bytes, 3),
        "retransmitted_fraction": round(repeated_count / segment_count, 4),
        "timeouts_per_site_second": round(timeout_count / seconds, 1),
    }


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__)
    for name, default, description in [
        ("workers-per-site", 2, "also the number of followers that get seeds"),
        ("runs-per-site", 5, "in flight"),
        ("spare-followers", 2, "whose replies a step does not await"),
        ("blocks", 250, "per slice"),
        ("megabits", 40.0, "per second and uplink"),
        ("seconds", 15.0, "of the measurement"),
        ("congestion-control", "cubic", "of every connection"),
        ("minimum-rto-ms", 0, "0: the kernel's 200"),
        ("separate-replies", 0, "1: a worker's replies and its dealings use different connections"),
        ("site-index", 0, "internal"),
        ("sizes", "", "internal"),
    ]:
        parser.add_argument(f"--{name}", type=type(default), default=default, help=description)
    return parser.parse_args()


if __name__ == "__main__":
    if (arguments := parse_arguments()).site_index:
        asyncio.run(Site(arguments).run())
    else:
        sites = dict.fromkeys(range(1, SITE_COUNT + 1), SiteSpec(1, 30, arguments.megabits))
        with tempfile.TemporaryDirectory() as directory, SiteNetwork(Path(directory), sites) as site_network:
            print(json.dumps(measure_replay(arguments, site_network)))
