"""Runs a job on real processes behind a recording proxy, and searches the links and all files for plaintext."""

import contextlib
import re
import socket
import struct
from dataclasses import dataclass, field

import msgspec
import numpy as np
import pytest

from coded_kmeans import Client, JobSpec
from coded_kmeans.cluster.addresses import get_host
from coded_kmeans.cluster.directory import initialize_cluster
from coded_kmeans.cluster.launcher import LocalCluster
from coded_kmeans.cluster.readiness import wait_until_ready
from coded_kmeans.lloyd.quantization import quantize_rows
from coded_kmeans.lloyd.reference import Reference
from tests.support.proxy import start_recording_proxy

HOLDERS = ("a", "b")
CLUSTER_COUNT = FEATURE_COUNT = 8
ITERATION_COUNT = 2
WINDOW_LENGTH = 8
LABEL_WINDOW_LENGTH = 32
"""Windows have enough entropy that a match by chance has a probability below 1e-9."""
WINDOW_COUNT = 4
TLS_APPLICATION_DATA = 23
TLS_RECORD_TYPES = {20, 22, TLS_APPLICATION_DATA}
"""Change cipher spec, handshake and application data."""


def list_windows(values, length):
    """Return some runs of `length` values in row-major and in column-major order."""
    runs = [flat[: len(flat) // length * length].reshape(-1, length) for flat in (values.ravel(), values.T.ravel())]
    return [window for run in runs for window in run[:: -(-len(run) // WINDOW_COUNT)]]


def join_numbers(data):
    """Reduce any textual list of integers to one format."""
    return b" ".join(re.findall(rb"\d+", data))


def encode_window(window):
    """Yield `window` as arrays of every width and byte order that hold it, as MessagePack, and as text."""
    for dtype in ("u1", "u2", "u4", "u8", "f4", "f8") if window.dtype.kind != "f" else ("f4", "f8"):
        if dtype[0] == "f" or window.max() <= np.iinfo(dtype).max:
            yield from (window.astype(order + dtype).tobytes() for order in "<>")
    yield b"".join(map(msgspec.msgpack.encode, window.tolist()))
    if window.dtype.kind == "f":
        yield from (f"{value:.12f}"[:9].encode() for value in window)
    else:
        yield join_numbers(str(window.tolist()).encode())


def find_plaintext(secrets, data):
    """Return the names of the `secrets` that occur in `data`."""
    data = bytes(data) + b"\n" + join_numbers(data)
    patterns = [
        (name, pattern)
        for name, arrays in secrets.items()
        for values in arrays
        for window in list_windows(values, LABEL_WINDOW_LENGTH if name == "labels" else WINDOW_LENGTH)
        for pattern in encode_window(window)
    ]
    words = np.sort(np.ndarray(len(data) - 7, "<u8", data, strides=(1,)))
    prefixes = np.frombuffer(b"".join(pattern[:8] for _, pattern in patterns), "<u8")
    has_prefix = np.searchsorted(words, prefixes, "left") < np.searchsorted(words, prefixes, "right")
    return {
        name for (name, pattern), is_found in zip(patterns, has_prefix, strict=True) if is_found and pattern in data
    }


def compute_secrets(job, holder_rows):
    reference = Reference(job.parameters, job.initial_centers)
    secrets = {"rows": holder_rows, "centers": [job.initial_centers]}
    secrets["quantized rows"] = [quantize_rows(rows, job.parameters, "rows") for rows in holder_rows]
    for _ in range(ITERATION_COUNT + 1):
        totals = sum(map(reference.compute_totals, holder_rows))
        secrets["centers"].append(reference.centers)
        secrets.setdefault("quantized centers", []).append(reference.quantized_centers)
        secrets.setdefault("labels", []).extend(map(reference.assign, holder_rows))
        secrets.setdefault("sums", []).append(totals[:, :-1])
        secrets.setdefault("counts", []).append(totals[:, -1])
        reference.update(totals)
    return secrets


@dataclass
class Capture:
    secrets: dict
    streams: list
    files: set = field(default_factory=set)
    """(path, content) of every version that was seen. Row shares are deleted when the job succeeds."""
    downloaded_files: bytes = b""
    job_id: str = ""
    sent_bytes: int = 0

    def read_files(self, directory):
        for path in directory.glob("*/**/*"):
            with contextlib.suppress(FileNotFoundError, IsADirectoryError):
                self.files.add((str(path.relative_to(directory)), path.read_bytes()))


def run_job(capture, directory, job, output_directory):
    with contextlib.ExitStack() as stack:
        admin, *holders = (
            stack.enter_context(Client(directory / "profiles" / f"{name}.toml")) for name in ("admin", *HOLDERS)
        )
        capture.job_id = job_id = admin.create_job(job)
        for holder, rows in zip(holders, capture.secrets["rows"], strict=True):
            holder.upload(job_id, rows)
        capture.read_files(directory)
        admin.seal_job(job_id)
        admin.wait_for_job(job_id, timeout_seconds=600, on_status=lambda _: capture.read_files(directory))
        for holder in holders:
            holder.download(job_id).save(output_directory)
        capture.downloaded_files = b"".join(path.read_bytes() for path in output_directory.iterdir())
        metrics = admin.get_worker_metrics().values()
        capture.sent_bytes = sum(stage.sent_bytes for worker in metrics for stage in worker.stages.values())


@pytest.fixture(scope="module")
def capture(tmp_path_factory):
    generator, directory = np.random.default_rng(0), tmp_path_factory.mktemp("cluster")
    centers, *holder_rows = (generator.uniform(100, 200, (count, FEATURE_COUNT)) for count in (CLUSTER_COUNT, 80, 400))
    job = JobSpec.create(initial_centers=centers, lower_bounds=100, upper_bounds=200, iteration_count=ITERATION_COUNT)
    config = initialize_cluster(
        directory, worker_count=8, privacy_threshold=1, fault_threshold=1, holders=HOLDERS, group_size=4
    )
    with start_recording_proxy(config.worker_addresses + config.coordinator_addresses) as (addresses, streams):
        path = directory / "cluster.toml"
        changes = {"worker_addresses": addresses[:8], "coordinator_addresses": addresses[8:]}
        path.write_bytes(msgspec.toml.encode(msgspec.toml.decode(path.read_bytes()) | changes))
        result, cluster = Capture(compute_secrets(job, holder_rows), streams), LocalCluster(directory)
        try:
            cluster.start(detach=False)
            wait_until_ready(directory)
            run_job(result, directory, job, tmp_path_factory.mktemp("output"))
        finally:
            cluster.stop()
    result.read_files(directory)
    return result


def list_record_types(stream):
    types, offset = [], 0
    while offset + 5 <= len(stream):
        record_type, _, length = struct.unpack_from(">BHH", stream, offset)
        types.append(record_type)
        offset += 5 + length
    return types


def test_links_carry_only_tls_without_plaintext(capture):
    assert sum(map(len, capture.streams)) > capture.sent_bytes > 0
    for stream in capture.streams:
        types = list_record_types(stream)
        assert set(types) <= TLS_RECORD_TYPES
        assert set(types[3:]) <= {TLS_APPLICATION_DATA}
    assert find_plaintext(capture.secrets, b"".join(capture.streams)) == set()
    assert not any(capture.job_id.encode() in stream for stream in capture.streams)


def test_disks_logs_and_metadata_hold_no_plaintext(capture):
    for expected_part in ("/rows-", "/centers-", "/labels-", "/commit-", "process.log", "metadata.sqlite"):
        assert any(expected_part in path and content for path, content in capture.files), expected_part
    assert find_plaintext(capture.secrets, b"".join(content for _, content in capture.files)) == set()


def test_share_files_hold_no_single_secret_as_a_field_element(capture):
    names = ("quantized rows", "quantized centers", "sums", "counts")
    values = np.concatenate([array.ravel().astype(np.uint64) for name in names for array in capture.secrets[name]])
    for path, content in capture.files:
        if "/totals-" in path:  # The counts of a holder without rows in the batch are public zeros.
            words = np.frombuffer(content, "<u8", len(content) // 8)
            content = words[words > 0].tobytes()
        if re.search("/(rows|centers|totals)-", path):
            assert not np.isin(np.ndarray(len(content) - 7, "<u8", content, strides=(1,)), values).any(), path


def test_search_finds_the_plaintext_in_a_holders_download(capture):
    assert find_plaintext(capture.secrets, capture.downloaded_files) == {"centers", "quantized centers", "labels"}


@pytest.mark.parametrize(
    "encode",
    [np.ndarray.tobytes, lambda values: values.T.tobytes(), lambda values: repr(values[:40]).encode()]
    + [
        lambda values, encode=encode: encode(values.tolist())
        for encode in (msgspec.json.encode, msgspec.msgpack.encode)
    ],
    ids=["row_major", "column_major", "repr", "json", "msgpack"],
)
def test_search_finds_every_kind_of_secret_sent_through_the_proxy(capture, encode):
    payload = b"".join(encode(arrays[-1]) for arrays in capture.secrets.values())
    with (
        socket.create_server(("127.0.0.1", 0)) as server,
        start_recording_proxy(["{}:{}".format(*server.getsockname())]) as ((address,), streams),
        socket.create_connection((get_host(address), int(address.rpartition(":")[2]))) as client,
    ):
        client.sendall(payload)
        with server.accept()[0] as connection:
            assert connection.recv(len(payload), socket.MSG_WAITALL) == payload
    assert find_plaintext(capture.secrets, b"".join(streams)) == set(capture.secrets)
