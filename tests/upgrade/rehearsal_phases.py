"""The phases of `rehearse.py`. They use only the documented client and commands of the installed release.

`store` and `interrupt` run before the upgrade, and the others after it. `state.pickle` has what the clients have seen.
"""

import json
import os
import pickle
import signal
import subprocess
import sys
import time
from datetime import UTC, datetime, timedelta
from pathlib import Path

import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq

from coded_kmeans import Client, CodedKMeansError, JobSpec

MINOR_VERSION = int(os.environ["RELEASE"].split(".")[1])
"""Of the release that has stored the data."""
HOLDERS = ("north", "south")
ROWS = {
    holder: np.random.default_rng(row_count).integers(0, 100, (row_count, 3)).astype(np.float64)
    for holder, row_count in zip(HOLDERS, (3000, 1737), strict=True)
}
REMOTE_ROW = [255.0, 255.0, 255.0]
"""Its cluster is withheld."""
CENTERS = ROWS["north"][:4]
COORDINATES = {"lower_bounds": 0, "upper_bounds": 255, "precision_bits": 8}
JOB_FILE = "cluster_count = 4\nfeature_count = 3\niteration_count = 2\n" + "".join(
    f"{key} = {value}\n" for key, value in COORDINATES.items()
)
STATE_PATH = Path("state.pickle")


def run_command(arguments):
    return subprocess.run(["coded-kmeans", *arguments.split()], check=True, stdout=subprocess.PIPE, text=True).stdout


def wait_until(condition, timeout_seconds=300):
    deadline = time.monotonic() + timeout_seconds
    while not condition():
        assert time.monotonic() < deadline, f"the condition is false after {timeout_seconds} s"
        time.sleep(0.02)


def compute_lloyd(centers, iteration_count, holders=HOLDERS):
    """Return the centers and the labels by holder of each iteration. The quantization of `ROWS` is the identity."""
    rows, centers = np.concatenate([ROWS[each] for each in holders]).astype(np.int64), np.array(centers, np.int64)

    def assign_labels(rows):
        return ((centers**2).sum(axis=1) - 2 * rows @ centers.T).argmin(axis=1)

    results = {}
    for iteration in range(1, iteration_count + 1):
        labels = assign_labels(rows)
        for index in np.unique(labels):
            members = rows[labels == index]
            centers[index] = (2 * members.sum(axis=0) + len(members)) // (2 * len(members))
        results |= {(each, iteration): (centers.tolist(), assign_labels(ROWS[each]).tolist()) for each in holders}
    return results


def compute_reference(directory, options="", job_file="seeded.toml", input_directory="rows"):
    """Return the final iteration of the installed release's `reference`."""
    paths = " ".join(f"{input_directory}/{holder}.npy" for holder in HOLDERS)
    run_command(f"reference {job_file} {paths} --output-directory {directory} {options}")
    centers = np.load(f"{directory}/quantized_centers.npy").tolist()
    return {(holder, 2): (centers, np.load(f"{directory}/labels/{holder}.npy").tolist()) for holder in HOLDERS}


class Rehearsal:
    def __init__(self):
        self.admin = Client("cluster/profiles/admin.toml")
        self.clients = {holder: Client(f"{holder}/{holder}.toml") for holder in HOLDERS}
        self.state = pickle.loads(STATE_PATH.read_bytes()) if STATE_PATH.exists() else {"jobs": {}, "audit": []}
        self.jobs = self.state["jobs"]

    def close(self):
        STATE_PATH.write_bytes(pickle.dumps(self.state))
        for client in (self.admin, *self.clients.values()):
            client.close()

    def create_job(self, name, holders=HOLDERS, path="rows/{}.npy", iteration_count=2, expected=None, **options):
        """`expected` has downloads by holder and iteration. By default they are those of Lloyd from `CENTERS`."""
        if expected is None:
            options["initial_centers"], expected = CENTERS, compute_lloyd(CENTERS, iteration_count)
        else:
            options |= {"cluster_count": 4, "feature_count": 3}
        spec = JobSpec.create(name=name, iteration_count=iteration_count, **COORDINATES, **options)
        self.jobs[name] = {"id": self.admin.create_job(spec), "path": path, "expected": expected, "downloads": {}}
        for holder in holders:
            self.upload_rows(name, holder)
        return self.jobs[name]["id"]

    def upload_rows(self, name, holder, /, **options):
        self.clients[holder].upload(self.jobs[name]["id"], self.jobs[name]["path"].format(holder), **options)

    def finish_job(self, job_id):
        self.admin.seal_job(job_id)
        self.admin.wait_for_job(job_id, timeout_seconds=600)

    def run_to_iteration(self, job_id, iteration):
        self.admin.seal_job(job_id)
        wait_until(lambda: self.admin.get_status(job_id).committed_iteration >= iteration)

    def check_downloads(self):
        """Compare each committed iteration with its expected value and with every earlier download of it."""
        for name, job in self.jobs.items():
            status = self.admin.get_status(job["id"])
            assert all(each <= status.committed_iteration for _, each in job["downloads"]), f"{name} lost iterations"
            for holder in sorted({each.holder for each in status.uploads}):
                for iteration in range(1, status.committed_iteration + 1):
                    result = self.clients[holder].download(job["id"], iteration=iteration)
                    key, actual = (holder, iteration), (result.quantized_centers.tolist(), result.labels_.tolist())
                    assert job["downloads"].setdefault(key, actual) == actual, f"{name} {key} has changed"
                    assert job["expected"].get(key, actual) == actual, f"{name} {key} differs from the reference"
                    if result.is_final:
                        self.clients[holder].verify_result(result, job["path"].format(holder))

    def list_job_states(self):
        return {
            each.job_id: (each.state, each.row_count, sorted((item.holder, item.name) for item in each.uploads))
            for each in self.admin.list_jobs()
            if each.state not in ("running", "paused")
        }

    def list_audit_entries(self):
        return json.loads(run_command("audit --json --profile cluster/profiles/admin.toml"))

    def store_jobs(self):
        for directory in ("rows", "remote"):
            Path(directory).mkdir()
        for holder, rows in ROWS.items():
            np.save(f"rows/{holder}.npy", rows)
            np.save(f"remote/{holder}.npy", np.vstack([rows // 16, REMOTE_ROW]) if holder == "south" else rows // 16)
            np.savetxt(f"rows/{holder}.csv", rows, "%d", ",", header="x,y,z", comments="")
            pq.write_table(pa.table(dict(zip("xyz", rows.T, strict=True))), f"rows/{holder}.parquet")
        cutoff = datetime.now(UTC) + timedelta(seconds=20)
        failed_id = self.create_job("failed", ["north"], required_holders=list(HOLDERS), cutoff=cutoff)
        self.jobs["failed"]["expected"] = compute_lloyd(CENTERS, 2, ["north"])
        self.finish_job(self.create_job("finished"))
        run_command(
            "download finished --verify rows/north.npy --output-directory old-result --profile north/north.toml"
        )
        self.create_job("open-csv", ["north"], "rows/{}.csv")
        self.clients["south"].withdraw_upload(
            self.create_job("open-withdrawn", path="rows/{}.parquet"), "south.parquet"
        )
        self.admin.delete_job(self.create_job("deleted"))
        del self.jobs["deleted"]
        self.run_to_iteration(job_id := self.create_job("cancelled", iteration_count=6), 1)
        self.admin.cancel_job(job_id)
        if MINOR_VERSION > 1:
            self.store_seeded_jobs()
        wait_until(lambda: self.admin.get_status(failed_id).state == "failed")

    def store_seeded_jobs(self):
        """Store what release 0.1.0 lacks. The expected results are those of the earlier release's `reference`."""
        Path("seeded.toml").write_text(JOB_FILE)
        Path("warm.toml").write_text(JOB_FILE + 'initial_centers_from_job = "seeded"\n')
        expected = compute_reference("seeded-reference", "--save-state seeded.state", input_directory="remote")
        assert [-1] * 3 in expected["north", 2][0], "no center is withheld"
        self.finish_job(self.create_job("seeded", path="remote/{}.npy", expected=expected))
        self.create_job("open-seeded", ["north"], expected=compute_reference("open-reference"))
        expected = compute_reference("warm-reference", "--source-state seeded.state", "warm.toml")
        self.create_job("open-warm", ["north"], expected=expected, initial_centers_from_job="seeded")
        job_id = self.create_job("open-masks", ["north"], expected_row_count=5000)
        wait_until(lambda: (masks := self.admin.get_status(job_id).masks) and masks.coverage == 1)

    def interrupt_job(self):
        """Kill S + 1 workers of group 0 while a job runs."""
        self.check_downloads()
        self.run_to_iteration(job_id := self.create_job("interrupted", iteration_count=10), 2)
        self.state["job_states"] = self.list_job_states()
        for index in (1, 2):
            os.kill(int(next(Path().glob(f"hosts/*/workers/{index}/process.pid")).read_text()), signal.SIGKILL)
        wait_until(lambda: self.admin.get_status(job_id).state == "paused")
        self.state["audit"] = self.list_audit_entries() if MINOR_VERSION > 1 else []
        return f"interrupted at iteration {self.admin.get_status(job_id).committed_iteration}"

    def check_data(self):
        self.admin.wait_for_job(self.jobs["interrupted"]["id"], timeout_seconds=600)
        states, expected_states = self.list_job_states(), self.state["job_states"]
        assert states.keys() == expected_states.keys() | {self.jobs["interrupted"]["id"]}, (states, expected_states)
        assert states == states | expected_states, (states, expected_states)
        self.check_downloads()
        entries = self.list_audit_entries()
        assert not (changed := [each for each in self.state["audit"] if entries.count(each) != 1]), changed
        assert not (undone := [each for each in entries if each["action"] == "undone"]), undone
        self.state["audit"] = [each for each in entries if each["action"] != "request_download"] + [
            each for each in self.state["audit"] if each["action"] == "request_download"
        ]
        download_count = sum(len(job["downloads"]) for job in self.jobs.values())
        return f"{len(self.jobs)} jobs, {download_count} downloads, {len(self.state['audit'])} audit entries"

    def finish_jobs(self):
        self.admin.seal_job(self.jobs["failed"]["id"], without=["south"])
        self.admin.retry_job(self.jobs["cancelled"]["id"])
        for name in [each for each in self.jobs if each.startswith("open")]:
            job_id = self.jobs[name]["id"]
            self.upload_rows(name, "north")
            try:
                self.upload_rows(name, "north", name="second-name")
                raise AssertionError(f"{name} accepted the same rows under a second name")
            except CodedKMeansError:
                assert self.admin.get_status(job_id).row_count == len(ROWS["north"]), name
            self.upload_rows(name, "south")
            if name == "open-masks":
                wait_until(lambda job_id=job_id: self.admin.get_status(job_id).masks.coverage == 1)
            self.finish_job(job_id)
        for job in self.jobs.values():
            self.admin.wait_for_job(job["id"], timeout_seconds=600)
        self.run_warm_starts()

    def run_warm_starts(self):
        expected = {"finished": compute_lloyd(self.jobs["finished"]["expected"]["north", 2][0], 2)}
        if MINOR_VERSION > 1:
            options = "--source-state seeded.state"
            expected["seeded"] = compute_reference("later-reference", options, "warm.toml", "remote")
        for source in expected:
            options = {"path": self.jobs[source]["path"], "initial_centers_from_job": source}
            self.finish_job(self.create_job(f"warm-{len(self.jobs)}", expected=expected[source], **options))
        self.state["job_states"] = self.list_job_states()

    def use_holder_files(self):
        """Use a download directory of the earlier release as input, and then as output."""
        np.save("centers-of-finished.npy", CENTERS)
        Path("finished.toml").write_text(JOB_FILE + 'initial_centers = "centers-of-finished.npy"\n')
        centers, labels = self.jobs["finished"]["expected"]["north", 2]
        job_file = "--job-file finished.toml" if MINOR_VERSION < 3 else ""
        run_command(f"score old-result rows/north.npy --output scores.parquet {job_file}")
        assert pq.read_table("scores.parquet")["label"].to_pylist() == labels
        Path("continued.toml").write_text(JOB_FILE + 'initial_centers = "old-result"\n')
        expected = compute_lloyd(centers, 2)
        assert compute_reference("continued", job_file="continued.toml").items() <= expected.items()
        if MINOR_VERSION > 2:
            run_command("report open-masks rows/north.npy --previous old-result --profile north/north.toml")
        options = "--output-directory old-result --profile north/north.toml"
        run_command(f"participate finished rows/north.npy {options}")
        assert np.load("old-result/labels.npy").tolist() == labels


PHASES = {
    "store": Rehearsal.store_jobs,
    "interrupt": Rehearsal.interrupt_job,
    "check": Rehearsal.check_data,
    "finish": Rehearsal.finish_jobs,
    "warm-start": Rehearsal.run_warm_starts,
    "files": Rehearsal.use_holder_files,
}

if __name__ == "__main__":
    rehearsal = Rehearsal()
    try:
        if summary := PHASES[sys.argv[1]](rehearsal):
            print("phase:", summary)
    finally:
        rehearsal.close()
