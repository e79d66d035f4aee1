"""An output directory holds one complete result, whatever happens to its writers."""

import json
import os
import resource
import signal
import subprocess
import sys
import tempfile
import threading
from concurrent.futures import ThreadPoolExecutor
from dataclasses import replace
from pathlib import Path

import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq
import pytest

from coded_kmeans import CodedKMeansError, Result
from coded_kmeans.client.output_directory import LOCK_FILE_NAME
from coded_kmeans.client.result import replace_download_files, replace_result_files
from tests.cli.support import CommandRunner, write_inputs
from tests.client.test_result import create_result
from tests.support.guides import ROOT

RESULT_FILES = ["centers.npy", "labels.npy", "quantized_centers.npy", "result.json"]
KILLED_PROGRAM = """
import os, signal, sys
import pyarrow.parquet as pq
from tests.client.test_result import ROWS, create_result, verify_second_upload
pq.ParquetWriter.close = lambda _: os.kill(os.getpid(), signal.SIGKILL)
"""
LARGE_RESULT_PROGRAM = """
import sys
from tests.client.test_result import create_result
create_result([], {"rows": [1] * 100_340}).save(sys.argv[1])
"""


def list_files(directory):
    return sorted(str(path.relative_to(directory)) for path in directory.rglob("*") if path.is_file())


def save_during_another_save(directory, monkeypatch, pause_seconds):
    """Save iteration 2 while the writer of iteration 1 pauses after renaming labels.npy. Return both futures."""
    is_paused, is_resumed, rename_path = threading.Event(), threading.Event(), Path.replace

    def rename_and_pause(path, target):
        rename_path(path, target)
        if target.name == "labels.npy" and not is_paused.is_set():
            is_paused.set()
            is_resumed.wait(pause_seconds)

    monkeypatch.setattr(Path, "replace", rename_and_pause)
    with ThreadPoolExecutor() as executor:
        first = executor.submit(create_result([], {"rows": [1]}).save, directory)
        assert is_paused.wait(120)
        second = executor.submit(replace(create_result([], {"rows": [2]}), iteration=2).save, directory)
        second.add_done_callback(lambda _: is_resumed.set())
    return first, second


def test_concurrent_writers_never_mix_their_files(tmp_path, monkeypatch):
    for future in save_during_another_save(tmp_path, monkeypatch, pause_seconds=0.5):
        future.result()
    result = Result.load(tmp_path)
    assert (result.iteration, result.labels_.tolist(), list_files(tmp_path)) == (2, [2], RESULT_FILES)


def test_paused_writer_makes_another_one_fail(tmp_path, monkeypatch):
    monkeypatch.setattr("coded_kmeans.client.output_directory.LOCK_TIMEOUT_SECONDS", 0.1)
    _, second = save_during_another_save(tmp_path, monkeypatch, pause_seconds=120)
    with pytest.raises(CodedKMeansError, match="another writer"):
        second.result()
    assert Result.load(tmp_path).labels_.tolist() == [1]


def test_failure_in_the_last_bytes_keeps_the_earlier_result(tmp_path):
    create_result([], {"rows": [2]}).save(tmp_path)
    limit = 128 + 4 * 100_340 - 10
    program = f"import resource; resource.setrlimit({resource.RLIMIT_FSIZE}, ({limit}, {limit})){LARGE_RESULT_PROGRAM}"
    completed = subprocess.run([sys.executable, "-Bc", program, tmp_path], cwd=ROOT, capture_output=True, text=True)
    assert "cannot write the result: File too large" in completed.stderr
    assert (Result.load(tmp_path).labels_.tolist(), list_files(tmp_path)) == ([2], RESULT_FILES)


@pytest.mark.parametrize(
    "statement",
    [
        "verify_second_upload(create_result([]), sys.argv[1])",
        "create_result([]).save_scores(ROWS['first'], sys.argv[1] + '/scores.parquet')",
    ],
)
def test_next_writer_deletes_the_files_of_a_killed_one(tmp_path, statement):
    assert subprocess.call([sys.executable, "-c", KILLED_PROGRAM + statement, tmp_path], cwd=ROOT) == -signal.SIGKILL
    assert list_files(tmp_path)
    create_result([]).save(tmp_path)
    assert list_files(tmp_path) == RESULT_FILES


def test_result_replaces_all_labels_of_an_earlier_one_and_no_other_file(tmp_path):
    def run_reference(*paths):
        runner.run_command("reference", "job.toml", *paths, "--output-directory", directory)

    def list_label_files():
        return [name for name in list_files(directory) if name.startswith("labels")]

    runner, directory = CommandRunner(tmp_path), tmp_path / "out"
    write_inputs(tmp_path)
    create_result([]).save(directory)
    run_reference("a.npy", "b.parquet")
    np.save(directory / "labels/own.npy", [0])
    run_reference("a.npy")
    assert list_label_files() == ["labels/a.npy", "labels/own.npy"]

    (directory / "labels/own.npy").unlink()
    summary = json.loads((directory / "result.json").read_text())
    del summary["label_files"]  # As release 0.3.0 wrote it.
    (directory / "result.json").write_text(json.dumps(summary))
    create_result([]).save(directory)
    assert list_label_files() == ["labels.npy"]


@pytest.mark.skipif(os.geteuid() != 0, reason="changing the user needs root")
def test_lock_file_of_another_user_does_not_fail_a_writer():
    script = """
import os, pathlib, sys
from coded_kmeans.client.output_directory import replace_files
os.setuid(65534)
with replace_files(pathlib.Path(sys.argv[1])) as files, files.create_file("scores") as file:
    file.write(b"1")
"""
    with tempfile.TemporaryDirectory(dir="/tmp") as name:
        (directory := Path(name)).chmod(0o1777)
        (directory / LOCK_FILE_NAME).touch()
        (directory / LOCK_FILE_NAME).chmod(0o644)
        subprocess.run([sys.executable, "-c", script, name], check=True)
        assert (directory / "scores").read_bytes() == b"1"


def test_interrupt_during_the_renames_leaves_a_whole_result(tmp_path, monkeypatch):
    def interrupt_and_rename(path, target):
        monkeypatch.undo()
        signal.pthread_kill(threading.main_thread().ident, signal.SIGUSR1)
        return path.replace(target)

    (result := create_result([])).save(tmp_path)
    previous_handler = signal.signal(signal.SIGUSR1, signal.default_int_handler)
    monkeypatch.setattr(Path, "replace", interrupt_and_rename)
    with pytest.raises(KeyboardInterrupt):
        result.save(tmp_path)
    signal.signal(signal.SIGUSR1, previous_handler)
    np.testing.assert_array_equal(Result.load(tmp_path).labels_, result.labels_)


@pytest.mark.parametrize("has_earlier_result", [False, True])
@pytest.mark.parametrize("metadata", [None, {"job_id": "0" * 16, "iteration": "1"}])
def test_download_deletes_only_a_label_table_of_a_job(tmp_path, has_earlier_result, metadata):
    result = create_result([], {"rows": [1]})
    if has_earlier_result:
        result.save(tmp_path)
    column_name = "x" if has_earlier_result else "cluster_label"
    pq.write_table(pa.table({column_name: [1]}, metadata=metadata), tmp_path / "labels.parquet")
    result.save(tmp_path)
    assert (tmp_path / "labels.parquet").exists() == (metadata is None)


def test_label_table_with_a_damaged_footer_blocks_no_download(tmp_path):
    (tmp_path / "labels.parquet").write_bytes(b"PAR1" + b"\xff" * 16 + (16).to_bytes(4, "little") + b"PAR1")
    create_result([], {"rows": [1]}).save(tmp_path)
    assert list_files(tmp_path) == sorted([*RESULT_FILES, "labels.parquet"])


def test_local_result_keeps_a_label_table_of_no_download(tmp_path):
    pq.write_table(pa.table({"x": [1]}, metadata={"job_id": "0"}), tmp_path / "labels.parquet")
    result = create_result([])
    with replace_result_files(tmp_path, result.parameters, 1, result.cluster_centers_, result.quantized_centers):
        pass
    assert (tmp_path / "labels.parquet").exists()


@pytest.mark.parametrize("is_damaged", [False, True])
def test_download_deletes_the_previous_label_table_without_its_metadata(tmp_path, is_damaged):
    result, path = create_result([], {"rows": [1]}), tmp_path / "labels.parquet"
    with replace_download_files(result, tmp_path) as files, files.create_file(path.name):
        pass
    path.write_bytes(b"PAR1") if is_damaged else pq.write_table(pa.table({"cluster_label": [1]}), path)
    result.save(tmp_path)
    assert list_files(tmp_path) == RESULT_FILES


def test_download_deletes_a_damaged_label_table_of_an_earlier_release(tmp_path):
    result, path = create_result([], {"rows": [1]}), tmp_path / "result.json"
    path.write_text(json.dumps({"format_version": 3, "uploads": [{"name": "rows", "row_count": 1}]}))
    (tmp_path / "labels.parquet").write_bytes(b"PAR1")
    result.save(tmp_path)
    assert list_files(tmp_path) == RESULT_FILES


@pytest.mark.parametrize("name", ["labels.parquet", "centers_in_input_units.npy"])
def test_repeated_downloads_keep_a_file_that_none_of_them_wrote(tmp_path, name):
    (tmp_path / name).write_bytes(b"encrypted")
    for _ in range(2):
        create_result([], {"rows": [1]}).save(tmp_path)
    assert list_files(tmp_path) == sorted([*RESULT_FILES, name])


@pytest.mark.parametrize("has_label_table", [False, True])
def test_label_table_that_has_become_a_directory_leaves_the_result_unchanged(tmp_path, has_label_table):
    result, path = create_result([], {"rows": [1]}), tmp_path / "labels.parquet"
    with replace_download_files(result, tmp_path) as files, files.create_file(path.name):
        pass
    path.unlink()
    path.mkdir()
    with (
        pytest.raises(CodedKMeansError, match=r"labels\.parquet is a directory"),
        replace_download_files(create_result([], {"rows": [2]}), tmp_path) as files,
    ):
        if has_label_table:
            with files.create_file(path.name):
                pass
    assert Result.load(tmp_path).labels_.tolist() == [1]
