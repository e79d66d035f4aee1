"""Reads the output directories of run_host.py. Each file may be compressed with xz."""

import base64
import itertools
import json
import lzma
from dataclasses import dataclass
from typing import NamedTuple

import msgspec
import numpy as np

from coded_kmeans.api.frames import MESSAGE_OVERHEAD_BYTES
from coded_kmeans.api.tasks import Task
from coded_kmeans.coding.group import GroupParameters
from coded_kmeans.planning.programs import build_program


class Run(NamedTuple):
    slice_index: int
    leader: int
    started_at: float
    advanced_at: float
    longest_step_seconds: float
    outcome: str


def read_lines(path):
    """Omit an incomplete last line."""
    content = lzma.decompress(path.read_bytes()) if path.suffix == ".xz" else path.read_bytes()
    return content.decode().split("\n")[:-1]


def read_json_lines(directory, pattern):
    """Return the records of all hosts, each with the name of its `host` directory."""
    paths = sorted(directory.glob(f"*/{pattern}*"))
    return [json.loads(line) | {"host": path.parent.name} for path in paths for line in read_lines(path)]


def read_events(directory):
    return read_json_lines(directory, "events.jsonl")


@dataclass
class Worker:
    index: int
    group_index: int
    core_count: float
    plain_bytes_per_second: float
    samples: np.ndarray
    """With the columns of sample_host.py."""
    pauses: list[tuple[float, float]]

    def compute_rates(self, column, times):
        """Return the increase per second of a cumulative `column` between consecutive `times`."""
        return np.diff(np.interp(times, self.samples["time"], self.samples[column])) / np.diff(times)

    def is_paused(self, start, end):
        return any(first < end and start < last for first, last in self.pauses)


def read_pauses(directory, worker_index, pause_seconds):
    lines = [line.split(" paused ") for path in directory.glob("pauses.log*") for line in read_lines(path)]
    times = [float(prefix.split()[0]) for prefix, indexes in lines if worker_index in json.loads(indexes)]
    return [(time, time - time % pause_seconds + pause_seconds) for time in times]


def read_plain_rates(directory):
    """Return the group index and the plain TCP rate of each worker."""
    groups = [json.loads("".join(read_lines(path)) or "[]") for path in directory.glob("*/network.json*")]
    return {
        each["worker_index"]: (group["group_index"], 1e6 * each["sent_megabytes_per_second"])
        for group in itertools.chain(*groups)
        for each in group["workers"]
    }


def read_workers(directory, events, rates, pause_seconds):
    """Return the workers of `rates` by index. Those of one host get equal parts of its cores and its samples."""
    workers = {}
    for event in events:
        for index in rates.keys() & event.get("workers", ()) if event["kind"] == "host" else ():
            (path,), (group_index, rate) = (directory / event["host"]).glob("samples.csv*"), rates[index]
            samples = np.genfromtxt(read_lines(path), delimiter=",", names=True)
            for column in set(samples.dtype.names) - {"time", "is_paused"}:
                samples[column] /= len(event["workers"])
            core_count = event["core_count"] / len(event["workers"])
            pauses = read_pauses(path.parent, index, pause_seconds)
            workers[index] = Worker(index, group_index, core_count, rate, samples, pauses)
    return dict(sorted(workers.items()))


def count_cost(attempt):
    """Return the bytes of the whole group with their framing, and the sequential hops, of the attempt's program."""
    group = GroupParameters(**attempt["group"])
    cost = build_program(group, attempt["task"]).predict_cost()
    return group.size * (cost.sent_bytes + cost.message_count * MESSAGE_OVERHEAD_BYTES), cost.hop_count


def read_trace(directory):
    """Return the attempts, and the samples of the groups. The installed package must be the one that ran."""
    records = read_json_lines(directory, "trace-")
    attempts = [each for each in records if each["record"] == "attempt"]
    for attempt in attempts:
        attempt["runs"] = [Run(*run) for run in attempt["runs"]]
        attempt["task"] = msgspec.msgpack.decode(base64.b64decode(attempt["task"]), type=Task)
        attempt["has_masks"] = bool(getattr(attempt["task"], "masks", ()))
        is_counted = attempt["outcome"] == "success" and attempt["kind"] != "repair"
        attempt["byte_count"], attempt["hop_count"] = count_cost(attempt) if is_counted else (0, 0)
    return attempts, sorted((each for each in records if each["record"] == "group"), key=lambda each: each["time"])
