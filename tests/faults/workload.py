"""Concurrent clients that run jobs against any cluster and record a history.

Usage: python -m tests.faults.workload --profiles DIR --history FILE --seconds N --seed N --rows N

The batch size follows from the cluster's `--worker-memory`. For groups of 12 with T = S = 2, each MiB allows 2,100 to
4,500 rows, so `--worker-memory 4` and `--rows 40000` give several batches per pass. The checker counts such jobs.
"""

import argparse
import itertools
import json
import random
import signal
import subprocess
import sys
import tempfile
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, closing
from dataclasses import dataclass, replace
from datetime import UTC, datetime
from pathlib import Path

import msgspec
import numpy as np

from coded_kmeans import Client, JobSpec
from tests.faults import uploader
from tests.faults.history import Recorder, capture_outcome, encode_array

ADMIN = "admin"
BOUNDS = (-8.0, 8.0)
POLL_SECONDS = 0.1
ENDED_STATES = ("succeeded", "failed", "cancelled")
REPOSITORY_DIRECTORY = Path(__file__).parents[2]


@dataclass(frozen=True)
class WorkloadOptions:
    seed: int = 0
    row_count: int = 1000
    """The largest upload."""
    iteration_count: int = 4
    precision_bits: tuple = (4, 10, 16)
    """Each job uses one of these. 4 bits cause many ties."""
    cutoff_probability: float = 0.3
    cutoff_delay_range_seconds: tuple = (2, 6)
    first_cutoff_delay_seconds: float | None = None
    """If set, the first job has a cutoff this long after its creation."""
    release_sizes: tuple = (None, 1)
    """Each job uses one of these as its `minimum_release_size`. Only 1 releases small centers of earlier iterations."""
    concurrent_job_count: int = 1
    preparation_seconds: float = 0.0
    """If positive, jobs have an `expected_row_count`, and their uploads wait for masks for at most this long."""
    participates: bool = False
    """Whether jobs have names, and one holder also runs `participate` on each, by its name and date."""
    cancels_last_job: bool = False
    client_timeout_seconds: float = 20.0
    stall_timeout_seconds: float = 300.0
    """After `request_stop`, operations are retried until there has been no progress for this time."""


@dataclass(frozen=True)
class Upload:
    job_id: str
    holder: str
    name: str
    rows: np.ndarray


class Workload:
    def __init__(self, profiles_directory, recorder, options):
        self._profiles = {path.stem: path.resolve() for path in sorted(Path(profiles_directory).glob("*.toml"))}
        self._holders = [name for name in self._profiles if name != ADMIN]
        if ADMIN not in self._profiles or not self._holders:
            raise ValueError(f"{profiles_directory} must contain admin.toml and at least one holder's profile")
        self._recorder, self._options = recorder, options
        self._clients, self._job_ids = {}, []
        self._stop_requested, self._jobs_ended = threading.Event(), threading.Event()
        self._progress_time = time.monotonic()

    def request_stop(self, **changed_options):
        """Start no further job."""
        self._options = replace(self._options, **changed_options)
        self._record_progress()
        self._stop_requested.set()

    def run_clients(self):
        """Run jobs until `request_stop`, finish the last one, and read every iteration of every job."""
        self._recorder.record_event("workload", holders=self._holders, **vars(self._options))
        with ExitStack() as stack:
            for index, (name, profile) in enumerate(self._profiles.items()):
                client = self._clients[name] = stack.enter_context(
                    Client(profile, self._options.client_timeout_seconds)
                )
                if index % 2:  # Otherwise every client prefers coordinator 0, and no read could be stale.
                    client._client._coordinators._coordinators.reverse()
            with ThreadPoolExecutor(len(self._profiles)) as executor:
                readers = [executor.submit(self._read_until_jobs_end, name) for name in self._profiles]
                try:
                    run_concurrently(self._run_jobs, range(self._options.concurrent_job_count))
                finally:
                    self._jobs_ended.set()
            for reader in readers:
                reader.result()
            self._recorder.record_event("final_reads")
            run_concurrently(self._read_all_iterations, self._holders)

    def _run_jobs(self, first_job_index):
        for job_index in itertools.count(first_job_index, self._options.concurrent_job_count):
            if self._stop_requested.is_set():
                return
            self._run_job(job_index)

    def _create_generator(self, *keys):
        return random.Random(repr((self._options.seed, *keys)))

    def _record_progress(self):
        self._progress_time = time.monotonic()

    def _is_stalled(self):
        idle_seconds = time.monotonic() - self._progress_time
        return self._stop_requested.is_set() and idle_seconds > self._options.stall_timeout_seconds

    def _retry_while_unknown(self, run_operation, *arguments):
        while (operation := run_operation(*arguments)).outcome == "unknown" and not self._is_stalled():
            time.sleep(POLL_SECONDS)
        if operation.outcome == "ok" and operation.name != "get_status":
            self._record_progress()
        return operation

    def _call_client(self, client, name, job_id, arguments, function):
        def execute():
            return capture_outcome(lambda: msgspec.to_builtins(function(self._clients[client])))

        return self._recorder.record_operation(client, name, job_id, arguments, execute)

    def _get_status(self, client, job_id):
        return self._call_client(client, "get_status", job_id, {}, lambda api: api.get_status(job_id))

    def _change_job(self, name, job_id):
        return self._call_client(ADMIN, name, job_id, {}, lambda api: getattr(api, name)(job_id))

    def _download_iteration(self, client, job_id, iteration):
        def download(api):
            return encode_result(api.download(job_id, iteration=iteration))

        return self._call_client(client, "download", job_id, {"iteration": iteration}, download)

    def _create_job(self, arguments, cutoff_delay_seconds):
        cutoff = cutoff_delay_seconds and time.time() + cutoff_delay_seconds
        name = f"night-{time.time_ns()}" if self._options.participates else None
        job = JobSpec.create(**{"name": name} | arguments, cutoff=cutoff and datetime.fromtimestamp(cutoff, UTC))
        recorded = {**arguments, "cutoff": cutoff}
        return self._call_client(ADMIN, "create_job", None, recorded, lambda api: {"job_id": api.create_job(job)})

    def _generate_rows(self, arguments, generator, row_count):
        return generate_rows(generator, row_count, len(arguments["initial_centers"][0]))

    def _create_upload(self, job, holder, name, generator, row_count=None):
        job_id, limit = job.response["job_id"], self._options.row_count
        row_count = row_count or (generator.randint(limit // 2 + 1, limit) if generator.random() < 0.85 else 1)
        rows = self._generate_rows(job.arguments, generator, row_count)
        self._recorder.record_event("rows", job_id=job_id, holder=holder, name=name, rows=encode_array(rows))
        return Upload(job_id, holder, name, rows)

    def _send_upload(self, upload, on_progress=None):
        def send(api):
            return api.upload(
                upload.job_id, upload.rows, name=upload.name, on_progress=on_progress, allow_duplicate=True
            )

        arguments = {"name": upload.name, "row_count": len(upload.rows)}
        return self._call_client(upload.holder, "upload", upload.job_id, arguments, send)

    def _send_upload_with_fault(self, upload, fault):
        def execute():
            with tempfile.NamedTemporaryFile(suffix=".npy") as file:
                np.save(file.name, upload.rows)
                arguments = [self._profiles[upload.holder], upload.job_id, upload.name, file.name, fault]
                command = [sys.executable, "-m", uploader.__name__, *arguments]
                process = subprocess.run(command, cwd=REPOSITORY_DIRECTORY, capture_output=True, text=True)
            if process.returncode == -signal.SIGKILL:
                return {"outcome": "unknown", "error": "SIGKILL"}
            assert process.returncode == 0, process.stderr
            return json.loads(process.stdout)

        arguments = {"name": upload.name, "row_count": len(upload.rows), "fault": fault}
        return self._recorder.record_operation(upload.holder, "upload", upload.job_id, arguments, execute)

    def _withdraw_upload(self, upload):
        def withdraw(api):
            return api.withdraw_upload(upload.job_id, upload.name)

        arguments = {"name": upload.name, "row_count": len(upload.rows)}
        return self._call_client(upload.holder, "withdraw_upload", upload.job_id, arguments, withdraw)

    def _run_job(self, job_index):
        generator = self._create_generator(job_index)
        arguments = {
            "initial_centers": generate_rows(generator, generator.randint(3, 4), generator.randint(2, 3)).tolist(),
            "lower_bounds": BOUNDS[0],
            "upper_bounds": BOUNDS[1],
            "precision_bits": generator.choice(self._options.precision_bits),
            "iteration_count": self._options.iteration_count,
            "minimum_release_size": self._create_generator(job_index, "release").choice(self._options.release_sizes),
        }
        if self._options.preparation_seconds:
            arguments["expected_row_count"] = 2 * len(self._holders) * self._options.row_count
        has_cutoff = generator.random() < self._options.cutoff_probability
        cutoff_delay_seconds = generator.uniform(*self._options.cutoff_delay_range_seconds) if has_cutoff else None
        if job_index == 0:
            cutoff_delay_seconds = self._options.first_cutoff_delay_seconds or cutoff_delay_seconds
        job = self._retry_while_unknown(self._create_job, arguments, cutoff_delay_seconds)
        if job.outcome != "ok":
            time.sleep(POLL_SECONDS)
            return
        job_id = job.response["job_id"]
        self._job_ids.append(job_id)
        self._wait_for_masks(job_id)
        self._run_holders(job, job_index)

    def _run_holders(self, job, job_index):
        functions = [self._complete_job, self._participate_in_job][: 1 + self._options.participates]
        run_concurrently(lambda function: function(job, job_index), functions)

    def _participate_in_job(self, job, job_index):
        """Record each call as an upload, and its end as a download. A call that times out is repeated."""
        generator = self._create_generator(job_index, "participation")
        upload = self._create_upload(
            job, generator.choice(self._list_job_holders(job_index)), "participation", generator
        )
        if not (status := self._retry_while_unknown(self._get_status, ADMIN, upload.job_id).response):
            return
        reference = f"{status['name']}@{datetime.fromtimestamp(status['cutoff'] or status['created_at'], UTC).date()}"
        options = {"allow_duplicate": True, "timeout_seconds": self._options.client_timeout_seconds}
        client, receipts, completion = self._clients[upload.holder], [], {}

        def download_result():
            result = client.participate(reference, upload.rows, name=upload.name, on_receipt=receipts.append, **options)
            return encode_result(result)

        def execute():
            nonlocal completion
            receipts.clear()
            completion = capture_outcome(download_result)
            return {"outcome": "ok", "response": msgspec.to_builtins(receipts[0])} if receipts else completion

        arguments = {"name": upload.name, "row_count": len(upload.rows)}
        while not self._is_stalled():
            self._recorder.record_operation(upload.holder, "upload", upload.job_id, arguments, execute)
            self._recorder.record_event("counts", counts={f"participate {completion['outcome']}": 1})
            if not completion.get("error", "").startswith("UnavailableError"):
                break
        if receipts:
            arguments = {"iteration": self._options.iteration_count}
            self._recorder.record_operation(upload.holder, "download", upload.job_id, arguments, completion.copy)

    def _list_job_holders(self, job_index):
        return self._holders

    def _complete_job(self, job, job_index):
        job_id, holders = job.response["job_id"], self._list_job_holders(job_index)
        with ThreadPoolExecutor(len(holders)) as executor, ThreadPoolExecutor(1) as invalid_executor:
            remaining = executor.map(lambda holder: self._withdraw_early(job, job_index, holder), holders)
            invalid_upload = invalid_executor.submit(self._upload_invalid_shares, job, job_index)
            uploads_by_holder = run_concurrently(lambda each: self._upload_early(job, job_index, each), holders)
            withdrawable_uploads = list(filter(None, remaining))
        invalid_upload.result()
        self._race_closing(job, job_index, withdrawable_uploads)

        def upload_late(uploads):
            """Repeat earlier uploads, add a new one, reuse a name with other rows, and withdraw an upload."""
            holder = uploads[0].holder
            holder_generator = self._create_generator(job_index, holder, "late")
            late = self._create_upload(job, holder, "late", holder_generator)
            conflicting = self._create_upload(job, holder, uploads[0].name, holder_generator, len(uploads[0].rows) + 1)
            sent = [self._retry_while_unknown(self._send_upload, upload) for upload in (*uploads, late, conflicting)]
            if sent[0].outcome == "ok":
                self._retry_while_unknown(self._withdraw_upload, uploads[0])

        if self._retry_while_unknown(self._change_job, "seal_job", job_id).outcome == "refused":  # It has no uploads.
            self._retry_while_unknown(self._change_job, "cancel_job", job_id)
        with ThreadPoolExecutor(1) as executor:
            late_uploads = executor.submit(run_concurrently, upload_late, uploads_by_holder)
            self._wait_for_job_end(job_id)
        late_uploads.result()
        self._call_client(ADMIN, "list_tasks", job_id, {}, lambda api: {"tasks": api.list_tasks(job_id)})

    def _wait_for_masks(self, job_id):
        deadline = time.monotonic() + self._options.preparation_seconds
        while time.monotonic() < deadline:
            status = self._get_status(ADMIN, job_id).response
            masks = status and status["masks"]
            if masks and masks["coverage"] == masks["maximum_coverage"] and not masks["degraded_coverage"]:
                return
            time.sleep(POLL_SECONDS)

    def _race_closing(self, job, job_index, withdrawable_uploads):
        """Holders upload and withdraw just before the cutoff. Without one, the seal precedes an upload's commit."""
        cutoff, is_committing = job.arguments["cutoff"], threading.Event()

        def report_progress(completed_row_count, row_count):
            if completed_row_count == row_count:
                is_committing.set()

        def run_client(client):
            generator = self._create_generator(job_index, client, "race")
            if client != ADMIN:
                upload = self._create_upload(job, client, "race", generator)
                time.sleep(max(0, cutoff - time.time() - generator.uniform(0, 1)) if cutoff else 0)
                try:
                    self._retry_while_unknown(self._send_upload, upload, report_progress)
                finally:
                    is_committing.set()
            elif not cutoff:
                is_committing.wait()
                time.sleep(generator.uniform(0, 0.15))
                self._retry_while_unknown(self._change_job, "seal_job", job.response["job_id"])

        def withdraw(upload):
            generator = self._create_generator(job_index, upload.holder, "withdrawal race")
            if not cutoff:
                is_committing.wait()
            time.sleep(
                max(0, cutoff - time.time() - generator.uniform(0, 0.1)) if cutoff else generator.uniform(0, 0.15)
            )
            self._retry_while_unknown(self._withdraw_upload, upload)

        with ThreadPoolExecutor(len(self._holders)) as executor:
            withdrawals = executor.map(withdraw, withdrawable_uploads)
            run_concurrently(run_client, sorted([ADMIN, *self._list_job_holders(job_index)]))
            list(withdrawals)

    def _withdraw_early(self, job, job_index, holder):
        """Upload, withdraw and replace under one name. Return an acknowledged upload to withdraw later, or None.

        No other upload of the holder has these row counts, so they identify an upload whose name is hidden.
        """
        generator = self._create_generator(job_index, holder, "withdrawal")
        for row_count in generator.sample(range(3, self._options.row_count // 2), 2):
            upload = self._create_upload(job, holder, "withdrawable", generator, row_count)
            if self._retry_while_unknown(self._send_upload, upload).outcome != "ok" or generator.random() < 0.15:
                return None
            if generator.random() < 0.5:
                return upload
            withdrawal = self._retry_while_unknown(self._withdraw_upload, upload)
            if withdrawal.outcome != "ok" and not withdrawal.is_not_found:
                return None
        return None

    def _upload_invalid_shares(self, job, job_index):
        generator = self._create_generator(job_index, "invalid")
        upload = self._create_upload(job, generator.choice(self._holders), "invalid", generator)
        self._send_upload_with_fault(upload, uploader.INVALID_SHARES)

    def _upload_early(self, job, job_index, holder):
        """Send one upload twice concurrently, and one from a faulty process that is not always retried."""
        generator = self._create_generator(job_index, holder)
        uploads = [self._create_upload(job, holder, "first", generator)]
        run_concurrently(lambda upload: self._retry_while_unknown(self._send_upload, upload), uploads * 2)
        if generator.random() < 2 / len(self._holders):
            uploads.append(self._create_upload(job, holder, "faulty", generator))
            self._send_upload_with_fault(uploads[-1], generator.choice(uploader.FAULTS))
            if generator.random() < 0.6:
                self._retry_while_unknown(self._send_upload, uploads[-1])
        return uploads

    def _wait_for_job_end(self, job_id):
        completed_row_passes = 0
        while not self._is_stalled():
            if self._options.cancels_last_job and self._stop_requested.is_set():
                self._change_job("cancel_job", job_id)
            operation = self._get_status(ADMIN, job_id)
            if operation.outcome == "refused":
                return
            if status := operation.response:
                if status["completed_row_passes"] > completed_row_passes:
                    completed_row_passes = status["completed_row_passes"]
                    self._record_progress()
                if status["state"] in ENDED_STATES:
                    return
            time.sleep(POLL_SECONDS)

    def _read_until_jobs_end(self, client):
        """Download the latest, an earlier or the next iteration of the current job or an earlier one."""
        generator = self._create_generator(client, "read")
        while not self._jobs_ended.wait(generator.uniform(0, 0.2 * len(self._profiles))):
            if client == ADMIN:
                self._call_client(client, "get_cluster_status", None, {}, lambda api: api.get_cluster_status())
            if not self._job_ids:
                continue
            job_id = self._job_ids[-1] if generator.random() < 0.7 else generator.choice(self._job_ids)
            if status := self._get_status(client, job_id).response:
                committed = status["committed_iteration"]
                iteration = generator.choice([None, committed + 1, generator.randint(1, max(committed, 1))])
                self._download_iteration(client, job_id, iteration)

    def _read_all_iterations(self, holder):
        for job_id in self._job_ids:
            status = self._retry_while_unknown(self._get_status, holder, job_id).response
            for iteration in range(1, status["committed_iteration"] + 1 if status else 0):
                if self._retry_while_unknown(self._download_iteration, holder, job_id, iteration).outcome == "unknown":
                    return


def encode_result(result):
    return {
        "iteration": result.iteration,
        "is_final": result.is_final,
        "quantized_centers": result.quantized_centers.tolist(),
        "withheld_clusters": list(result.withheld_clusters),
        "nan_counts": np.isnan(result.cluster_centers_).sum(axis=1).tolist(),
        "labels": {name: encode_array(labels) for name, labels in result.labels_by_upload.items()},
        "statistics": {name: encode_array(column) for name, column in (result.cluster_statistics or {}).items()},
    }


def generate_rows(generator, row_count, feature_count):
    """Return a Gaussian mixture with uneven clusters, some of whose values are at the bounds."""
    numpy_generator = np.random.default_rng(generator.getrandbits(64))
    means = numpy_generator.uniform(*BOUNDS, (4, feature_count))
    indexes = numpy_generator.choice(4, row_count, p=[0.55, 0.25, 0.15, 0.05])
    return numpy_generator.normal(means[indexes], 2.0).clip(*BOUNDS).astype(np.float32)


def run_concurrently(function, items):
    with ThreadPoolExecutor(len(items)) as executor:
        return list(executor.map(function, items))


def run_command():
    parser = argparse.ArgumentParser(description=__doc__.splitlines()[0])
    parser.add_argument("--profiles", type=Path, required=True, help="admin.toml and one profile per holder")
    parser.add_argument("--history", type=Path, required=True)
    parser.add_argument("--seconds", type=float, required=True, help="no job starts after this time")
    parser.add_argument("--seed", type=int, default=WorkloadOptions.seed)
    parser.add_argument(
        "--rows", type=int, default=WorkloadOptions.row_count, help="of the largest upload; at least 10"
    )
    parser.add_argument("--iterations", type=int, default=WorkloadOptions.iteration_count)
    parser.add_argument("--concurrent-jobs", type=int, default=WorkloadOptions.concurrent_job_count)
    parser.add_argument("--stall-timeout", type=float, default=WorkloadOptions.stall_timeout_seconds)
    arguments = parser.parse_args()
    options = WorkloadOptions(
        arguments.seed,
        arguments.rows,
        arguments.iterations,
        release_sizes=(None, arguments.rows),
        concurrent_job_count=arguments.concurrent_jobs,
        stall_timeout_seconds=arguments.stall_timeout,
    )
    with closing(Recorder(arguments.history)) as recorder:
        workload = Workload(arguments.profiles, recorder, options)
        timer = threading.Timer(arguments.seconds, workload.request_stop)
        timer.daemon = True
        timer.start()
        workload.run_clients()


if __name__ == "__main__":
    run_command()
