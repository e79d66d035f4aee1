"""Runs one host's part of a benchmark on separate hosts. Start it on every host at about the same time.

It measures plain TCP, starts the host's processes, samples the host, sends its share of the uploads, pauses its
workers from the seal on, and downloads every iteration for its share of the holders. The host with --administrator
creates, seals and polls the job. The hosts communicate only through the service. Each writes its records to
--output-directory, for tabulate.py and verify.py. SIGTERM ends the sampling and the pauses, but not the service.
"""

import argparse
import contextlib
import itertools
import os
import signal
import subprocess
import sys
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import msgspec
import psutil
from workload import Workload, compute_label_digest

from coded_kmeans import Client
from coded_kmeans.cluster.launcher import LocalCluster
from coded_kmeans.cluster.readiness import wait_for_workers
from coded_kmeans.errors import CodedKMeansError
from coded_kmeans.evaluation.holders import ADMINISTRATOR_PROFILE_NAME, create_holders

DIRECTORY = Path(__file__).resolve().parent
POLL_SECONDS = 1.0
READY_TIMEOUT_SECONDS = 600.0
SEAL_POLL_SECONDS = 20.0
"""Every worker's host polls at this interval, so the pauses reach their full number this long after the seal."""


class Host:
    def __init__(self, arguments):
        self.arguments, self.workload = arguments, Workload.load(arguments.workload)
        self.worker_indexes = {each.index for each in LocalCluster(arguments.bundle).get_processes()["workers"]}
        self.profiles = [
            each.profile for each in create_holders(arguments.profiles, [None] * self.workload.data.holder_count)
        ]
        self.children = []
        self._event_file, self._lock = (arguments.output_directory / "events.jsonl").open("ab", 0), threading.Lock()

    def record_event(self, kind, **fields):
        with self._lock:
            self._event_file.write(msgspec.json.encode({"kind": kind, "time": time.time(), **fields}) + b"\n")

    def start_process(self, output_name, *arguments, **options):
        with (self.arguments.output_directory / output_name).open("ab") as file:
            self.children.append(subprocess.Popen([sys.executable, *map(str, arguments)], stdout=file, **options))
        return self.children[-1]

    def start_service(self):
        bundle, output_directory = self.arguments.bundle, self.arguments.output_directory
        command = "-m", "coded_kmeans", "cluster"
        self.record_event("host", workers=sorted(self.worker_indexes), core_count=psutil.cpu_count())
        self.start_process("samples.csv", DIRECTORY.parent / "sample_host.py", self.arguments.interface, "--seconds", 1)
        if self.worker_indexes and (seconds := self.arguments.network_seconds):
            options = "--json", "--timeout", 300, "--seconds", seconds
            self.start_process("network.json", *command, "measure-network", bundle, *options).wait()
        python_path = os.pathsep.join(filter(None, [str(DIRECTORY / "tracing"), os.environ.get("PYTHONPATH")]))
        tracing = {"PYTHONPATH": python_path, "CODED_KMEANS_TRACE_DIRECTORY": str(output_directory.resolve())}
        self.start_process("up.log", *command, "up", bundle, "--detach", env=os.environ | tracing).wait()

    def open_administrator(self):
        return Client(self.arguments.profiles / ADMINISTRATOR_PROFILE_NAME)

    def wait_for_status(self, client, is_reached, interval_seconds=POLL_SECONDS):
        while True:
            with contextlib.suppress(CodedKMeansError):
                if is_reached(status := client.get_status(self.workload.name)):
                    return status
            time.sleep(interval_seconds)

    def upload_rows(self, upload):
        with Client(self.profiles[upload.holder_index]) as client:
            job_id = self.wait_for_status(client, lambda _: True).job_id
            started_at, progress_times = time.time(), []
            client.upload(job_id, upload, name=upload.name, on_progress=lambda *_: progress_times.append(time.time()))
        times = {"started_at": started_at, "scanned_at": progress_times[0], "staged_at": progress_times[-2]}
        self.record_event("upload", name=upload.name, row_count=upload.row_count, **times)

    def download_results(self, holder_index):
        """Download the last iteration as a holder does. The earlier ones follow, only for verify.py."""
        with Client(self.profiles[holder_index]) as client:
            job_id = self.wait_for_status(client, lambda status: status.sealed_at, SEAL_POLL_SECONDS).job_id
            with contextlib.suppress(CodedKMeansError):  # A download fails unless its iteration is committed.
                client.wait_for_job(job_id)
            for iteration in range(self.workload.last_iteration, 0, -1):
                started_at = time.time()
                result = client.download(job_id, iteration=iteration)
                self.record_event(
                    "download",
                    holder_index=holder_index,
                    iteration=iteration,
                    started_at=started_at,
                    ended_at=time.time(),
                    quantized_centers=result.quantized_centers.tolist(),
                    label_digests={
                        name: compute_label_digest([each]) for name, each in result.labels_by_upload.items()
                    },
                )
                if iteration == self.workload.last_iteration:
                    time.sleep(self.arguments.download_delay_seconds)

    def pause_workers(self):
        workload = self.workload
        time.sleep(SEAL_POLL_SECONDS * min(self.worker_indexes) / workload.worker_count)
        with self.open_administrator() as client:
            self.wait_for_status(client, lambda status: status.sealed_at, SEAL_POLL_SECONDS)
        self.start_process(
            "pauses.log",
            *(DIRECTORY.parent / "pause_workers.py", self.arguments.bundle, "--seed", workload.data.seed),
            *("--worker-count", workload.worker_count, "--paused", workload.paused_worker_count),
            *("--seconds", workload.pause_seconds, "--duration", 86400),
        )

    def poll_status(self, client, job_id):
        """Yield each status, and record how long its request took."""
        while True:
            started_at = time.time()
            try:
                status = client.get_status(job_id)
            except CodedKMeansError as error:
                self.record_event("status", started_at=started_at, state="error", reason=str(error))
            else:
                fields = msgspec.structs.asdict(status)
                for name in ("parameters", "uploads", "job_id", "name"):
                    del fields[name]
                self.record_event(
                    "status", started_at=started_at, **{name: each for name, each in fields.items() if each}
                )
                yield status
            time.sleep(POLL_SECONDS)

    def administer_job(self):
        workload = self.workload
        coverage = workload.masked_pass_count / (workload.iteration_count + 1)

        def is_ready_for_seal(status):
            masks, is_late = status.masks, time.time() > status.created_at + workload.preparation_timeout_seconds
            has_masks = not masks or masks.coverage >= min(coverage, masks.maximum_coverage)
            return status.sealed_at or (status.row_count == workload.data.row_count and (has_masks or is_late))

        with self.open_administrator() as client:
            wait_for_workers(client, READY_TIMEOUT_SECONDS)
            started_at = time.time()
            job_id = client.create_job(workload.create_job())
            self.record_event("create", started_at=started_at, job_id=job_id)
            statuses = self.poll_status(client, job_id)
            if not next(filter(is_ready_for_seal, statuses)).sealed_at:
                started_at = time.time()
                client.seal_job(job_id)
                self.record_event("seal", started_at=started_at)
            for status in itertools.takewhile(lambda status: not status.ended_at, statuses):
                if workload.cancelled_after and status.committed_iteration >= workload.cancelled_after:
                    client.cancel_job(job_id)
            self.record_event("tasks", tasks=client.list_tasks(job_id))
            self.record_event("metrics", workers=client.get_worker_metrics())

    def list_actions(self):
        """Uploads are spread evenly over the workers' hosts. A holder downloads where it sent its first upload."""
        actions, uploads = [], self.workload.list_uploads()
        for index, upload in enumerate(uploads):
            if index * self.workload.worker_count // len(uploads) in self.worker_indexes:
                actions.append((self.upload_rows, upload))
                if not upload.first_block:
                    actions.append((self.download_results, upload.holder_index))
        optional_actions = (self.pause_workers,), (self.administer_job,)
        conditions = self.worker_indexes and self.workload.paused_worker_count, self.arguments.administrator
        return [*actions, *itertools.compress(optional_actions, conditions)]

    def run_action(self, action, *arguments):
        try:
            action(*arguments)
        except Exception as error:
            self.record_event("error", action=action.__name__, message=repr(error))

    def stop(self, *_):
        for child in self.children:
            child.terminate()
        os._exit(0)  # The clients' threads may be blocked.


def main():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("workload", type=Path, help="a TOML file with the fields of `Workload`")
    parser.add_argument("bundle", type=Path)
    parser.add_argument("--profiles", type=Path, required=True, help="the directory with all profiles")
    parser.add_argument("--output-directory", type=Path, required=True)
    parser.add_argument("--interface", required=True, help="the network interface to the other hosts")
    parser.add_argument("--administrator", action="store_true", help="on exactly one host")
    parser.add_argument("--network-seconds", type=int, default=15, help="of the plain TCP measurement; 0 omits it")
    parser.add_argument("--download-delay-seconds", type=float, default=10, help="before the earlier iterations")
    arguments = parser.parse_args()
    arguments.output_directory.mkdir(parents=True, exist_ok=True)
    host = Host(arguments)
    signal.signal(signal.SIGTERM, host.stop)
    host.start_service()
    actions = host.list_actions()
    with ThreadPoolExecutor(max(len(actions), 1)) as executor:
        for action in actions:
            executor.submit(host.run_action, *action)
    host.record_event("finished")
    signal.pause()


if __name__ == "__main__":
    main()
