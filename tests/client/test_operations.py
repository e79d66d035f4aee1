"""Callbacks, cancellation, timeouts and the process state around the client's operations."""

import signal
import subprocess
import sys
import threading
import time

import numpy as np
import pytest

from coded_kmeans import Client, InvalidInputError, Result, UnavailableError
from coded_kmeans.cli.options import open_client
from coded_kmeans.client.connections import coordinators
from coded_kmeans.client.verification import Verification
from tests.cli.support import COMMAND, CommandRunner, write_inputs
from tests.client.support import pause_servers
from tests.coordinator.support import ROWS, TIMEOUT_SECONDS, start_cluster

UNCLOSED_CLIENT_PROGRAM = """
import atexit, sys, threading
atexit.register(lambda: print([thread.name for thread in threading.enumerate()]))
from coded_kmeans import Client
client = Client(sys.argv[1])
client.list_jobs()
"""


@pytest.fixture(scope="module")
def cluster():
    with start_cluster() as running_cluster:
        yield running_cluster


@pytest.fixture(scope="module")
def finished_job_id(cluster):
    return cluster.finish_job(cluster.create_job(name="finished"))


@pytest.fixture
def start_outage(cluster, monkeypatch):
    """Return a function that kills the coordinator once, for longer than a first request waits."""
    monkeypatch.setattr(coordinators, "UNREACHABLE_TIMEOUT_SECONDS", 0.1)
    restart = threading.Timer(1, cluster.start_processes)

    def kill_coordinator(*_):
        if restart.ident is None:
            cluster.kill_processes("coordinators")
            restart.start()

    yield kill_coordinator
    restart.join()
    cluster.start_processes()


@pytest.mark.parametrize("method_name", ["upload", "participate"])
@pytest.mark.parametrize("callback_name", ["on_job", "on_progress"])
def test_nothing_is_saved_while_a_callback_runs(cluster, method_name, callback_name):
    def reject_job(*_):
        time.sleep(1)
        assert holder.list_uploads(job_id) == []  # The event loop still serves other calls.
        raise InterruptedError

    job_id, holder = cluster.create_job(holders="", name=f"{method_name}-{callback_name}"), cluster.clients["a"]
    with pytest.raises(InterruptedError):
        getattr(holder, method_name)(job_id, ROWS["a"], **{callback_name: reject_job})
    assert holder.list_uploads(job_id) == []
    assert all(upload.state == "storing" for upload in holder.list_unfinished_uploads(job_id))


def test_interrupted_verification_never_replaces_a_later_result(cluster, finished_job_id, tmp_path, monkeypatch):
    is_saved, find_upload = threading.Event(), Verification._find_upload

    def interrupt_caller(*arguments):
        signal.pthread_kill(threading.main_thread().ident, signal.SIGUSR1)
        is_saved.wait(TIMEOUT_SECONDS)
        return find_upload(*arguments)

    monkeypatch.setattr(Verification, "_find_upload", interrupt_caller)
    previous_handler = signal.signal(signal.SIGUSR1, signal.default_int_handler)
    with Client(cluster.directory / "profiles/a.toml") as client:
        first_result, final_result = (client.download(finished_job_id, iteration=each) for each in (1, 2))
        with pytest.raises(KeyboardInterrupt):
            client.verify_result(first_result, ROWS["a"], output_directory=tmp_path)
        signal.signal(signal.SIGUSR1, previous_handler)
        final_result.save(tmp_path)
        is_saved.set()
    assert Result.load(tmp_path).iteration == 2
    assert list(tmp_path.glob(".*")) == []


def test_later_request_of_an_operation_outlasts_a_restart(cluster, finished_job_id, start_outage, monkeypatch):
    compute_totals = Verification.compute_totals
    monkeypatch.setattr(Verification, "compute_totals", lambda self: start_outage() or compute_totals(self))
    assert cluster.clients["a"].create_report(finished_job_id, ROWS["a"]).iteration == 2


def test_later_call_of_a_command_outlasts_a_restart(cluster, finished_job_id, start_outage):
    with open_client(cluster.directory / "profiles/a.toml") as client:
        result = client.download(finished_job_id)
        start_outage()
        assert client.verify_result(result, ROWS["a"]) == "rows"


def test_wait_by_name_outlasts_a_restart(cluster, finished_job_id, start_outage):
    start_outage()
    assert cluster.admin.wait_for_job("finished", timeout_seconds=TIMEOUT_SECONDS).job_id == finished_job_id


def test_timeout_of_a_wait_covers_the_resolution_of_the_name(service):
    pause_servers(service, "coordinator", {0, 1})
    with pytest.raises(UnavailableError, match=r"job nightly did not end within 0\.2 seconds"):
        service.run_client(lambda client: client.wait_for_job("nightly", timeout_seconds=0.2))


@pytest.mark.parametrize(
    "command",
    [
        "fit-centers job.toml export --output export/centers.npy",
        "participate finished export --output-directory export/result --profile PROFILE",
        "download finished --verify export --output-directory export --profile PROFILE",
        "report finished export --output-directory export/report --profile PROFILE",
    ],
)
def test_output_inside_an_input_directory_is_refused(cluster, finished_job_id, tmp_path, command):
    write_inputs(tmp_path)
    (tmp_path / "export").mkdir()
    np.save(tmp_path / "export/rows.npy", ROWS["a"])
    arguments = [cluster.directory / "profiles/a.toml" if each == "PROFILE" else each for each in command.split()]
    assert "must not be an input, or be inside one" in CommandRunner(tmp_path).read_error(*arguments)


def test_long_default_names_are_shortened_and_stay_distinct(cluster, tmp_path):
    job_id, holder = cluster.create_job(holders=""), cluster.clients["a"]
    paths = [tmp_path / f"{'part' * 30}-{index}.npy" for index in range(4)]
    for index, path in enumerate(paths):
        np.save(path, ROWS["a"][index:])
    receipts = [holder.upload(job_id, [*paths[:2], paths[index]]) for index in (2, 3, 2)]
    assert receipts[0] == receipts[2] != receipts[1] and len(holder.list_uploads(job_id)) == 2
    for operation in (holder.upload, holder.check_upload):
        with pytest.raises(InvalidInputError, match="invalid upload name"):
            operation(job_id, paths, name="n" * 256)


@pytest.mark.parametrize("redirection", ["<&-", ">&-", "2>&-"])
def test_closed_standard_stream_is_ignored(cluster, finished_job_id, redirection):
    def run_command(*arguments):
        command = ["sh", "-c", f'"$@" {redirection}', "sh", *arguments, cluster.directory / "profiles/a.toml"]
        return subprocess.run(command, check=True, capture_output=True, text=True).stdout

    output = run_command(*COMMAND, "uploads", finished_job_id, "--profile")
    assert output.split() == ([] if redirection == ">&-" else ["NAME", "ROWS", "rows", "90"])
    run_command(sys.executable, "-c", f"{UNCLOSED_CLIENT_PROGRAM}client.close()")


def test_thread_of_an_unclosed_client_ends_before_the_interpreter(cluster):
    command = [sys.executable, "-c", UNCLOSED_CLIENT_PROGRAM, cluster.directory / "profiles/a.toml"]
    completed = subprocess.run(command, check=True, capture_output=True, text=True)
    assert (completed.stdout, completed.stderr) == ("['MainThread']\n", "")
