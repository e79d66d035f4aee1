"""Upgrades real clusters of an earlier release, with faults and with edits of `cluster.toml`. CI does not run it.

Usage: python -m tests.upgrade.soak --release-python PATH --output-directory DIR [SCENARIO ...]

PATH is an interpreter that imports release 0.3.0 or 0.4.0. The directory of a failed scenario is kept.
"""

import argparse
import json
import shutil
import subprocess
import sys
import time
import tomllib
import traceback
from contextlib import contextmanager, suppress
from functools import partial
from pathlib import Path

import numpy as np
import psutil
import tomli_w

from tests.cli.support import wait_until

GROUP_SIZE = 6
"""With T = S = 1, groups of 6 and of 7 both have one slot, so no record of a job contradicts the edit."""
ROWS = {holder: np.random.default_rng(seed).integers(0, 256, (600, 2)) for seed, holder in enumerate("ab")}
REPAIR_SECONDS = 20
JOB_FILE = """name = "{name}"
cluster_count = 3
feature_count = 2
iteration_count = 2
precision_bits = 8
lower_bounds = 0
upper_bounds = 255
"""


class Upgrade:
    """A cluster with the certificates of `maximum_worker_count` workers, of which `cluster.toml` lists the first."""

    def __init__(self, directory, release_python, maximum_worker_count, metadata="sqlite"):
        self.directory, self.cluster_directory, self.python = directory, directory / "cluster", release_python
        directory.mkdir(parents=True)
        self.run_command(
            f"cluster init cluster --workers {maximum_worker_count} --group-size {GROUP_SIZE} --privacy-threshold 1 "
            f"--fault-threshold 1 --holders a,b --worker-memory 512 --metadata {metadata}"
        )
        self._initial_config = tomllib.loads((self.cluster_directory / "cluster.toml").read_text())
        for holder, rows in ROWS.items():
            np.save(directory / f"{holder}.npy", rows.astype(np.float64))
        np.save(directory / "centers.npy", ROWS["a"][:3].astype(np.float64))

    def run_command(self, command, profile=None, check=True):
        arguments = [self.python, "-m", "coded_kmeans", *command.split()]
        arguments += ["--profile", f"cluster/profiles/{profile}.toml"] if profile else []
        result = subprocess.run(arguments, cwd=self.directory, capture_output=True, text=True, timeout=400)
        assert not (check and result.returncode), f"{command}: status {result.returncode}: {result.stderr[-1500:]}"
        return result

    def configure_groups(self, group_size, group_count, spare_count=0, absent_indexes=()):
        worker_count = group_size * group_count + spare_count
        addresses = self._initial_config["worker_addresses"]
        changes = {"group_size": group_size, "group_count": group_count, "worker_addresses": addresses[:worker_count]}
        (self.cluster_directory / "cluster.toml").write_text(tomli_w.dumps(self._initial_config | changes))
        for index in range(len(addresses)):
            self.set_enabled(f"workers/{index}", index < worker_count and index not in absent_indexes)

    def set_enabled(self, process_name, is_enabled):
        """`cluster up` starts only the processes that have a `config.toml`."""
        names = ["config.disabled", "config.toml"] if is_enabled else ["config.toml", "config.disabled"]
        with suppress(FileNotFoundError):
            Path.rename(*(self.cluster_directory / process_name / name for name in names))

    @contextmanager
    def start_without_waiting(self):
        """`cluster up` waits for a ready cluster, and stops it if a process exits. Separate hosts do neither."""
        paths = [
            path for kind in ("coordinator", "worker") for path in self.cluster_directory.glob(f"{kind}s/*/config.toml")
        ]
        processes = []
        try:
            for path in paths:
                with path.with_name("process.log").open("ab") as log:
                    command = [self.python, "-m", "coded_kmeans", path.parents[1].name[:-1], "--config", path]
                    processes.append(subprocess.Popen(command, stdout=log, stderr=log))
            yield
        finally:
            for process in processes:
                process.kill()
                process.wait()

    def create_job(self, name, has_centers=True, holders="ab"):
        text = JOB_FILE.format(name=name) + ('initial_centers = "centers.npy"\n' if has_centers else "")
        (self.directory / f"{name}.toml").write_text(text)
        self.run_command(f"job create {name}.toml", "admin")
        for holder in holders:
            self.run_command(f"upload {name} {holder}.npy", holder)

    def finish_job(self, name):
        self.run_command(f"job seal {name}", "admin")
        self.run_command(f"job wait {name}", "admin")

    def check_result(self, name):
        self.run_command(f"download {name} --output-directory result-{name}", "a")
        parameters = json.loads((self.directory / f"result-{name}/result.json").read_text())["parameters"]
        options = f"--seeding-version {parameters['seeding_version']} --output-directory reference-{name}"
        self.run_command(f"reference {name}.toml a.npy b.npy {options}")
        for file_name, expected_name in (("centers", "centers"), ("labels", "labels/a")):
            expected = np.load(self.directory / f"reference-{name}/{expected_name}.npy")
            np.testing.assert_array_equal(np.load(self.directory / f"result-{name}/{file_name}.npy"), expected)

    def store_jobs(self, has_finished_job=True):
        """Store jobs with the earlier release, and change to this one."""
        self.run_command("cluster up cluster --detach")
        if has_finished_job:
            self.create_job("finished")
            self.finish_job("finished")
        self.create_job("open", has_finished_job)
        time.sleep(3)
        self.run_command("cluster down cluster")
        self.python = sys.executable

    def list_workers_with_plaintext(self):
        patterns = [rows[:8, 0].astype(np.uint64).tobytes() for rows in ROWS.values()]
        paths = self.cluster_directory.glob("workers/*/data/*/rows-*")
        return sorted(
            {int(path.parents[2].name) for path in paths if any(each in path.read_bytes() for each in patterns)}
        )

    def get_responsive_workers(self):
        output = self.run_command("cluster status --json", "admin", check=False).stdout
        return set(json.loads(output)["responsive_workers"] if output else ())

    def list_audit_entries(self):
        return json.loads(self.run_command("audit --json", "admin").stdout)

    def get_worker_process(self, index):
        return psutil.Process(int((self.cluster_directory / f"workers/{index}/process.pid").read_text()))

    def get_data_directory(self, process_name):
        return self.cluster_directory / process_name / "data"


def check_edit(create_upgrade, earlier, edited, has_finished_job=True, empty_indexes=(), absent_indexes=()):
    """`earlier` and `edited` are a group size, a group count and a spare count. The edit is undone afterwards."""
    upgrade = create_upgrade(edited[0] * edited[1] + edited[2])
    upgrade.configure_groups(*earlier)
    upgrade.store_jobs(has_finished_job)
    for index in empty_indexes:
        shutil.rmtree(upgrade.get_data_directory(f"workers/{index}"))
    upgrade.configure_groups(*edited, absent_indexes)
    for _ in range(2):  # The second start finds what the first one has stored.
        with upgrade.start_without_waiting():
            time.sleep(REPAIR_SECONDS)
            print("  responsive workers:", sorted(upgrade.get_responsive_workers()))
    assert not (indexes := upgrade.list_workers_with_plaintext()), f"workers {indexes} store rows in plaintext"
    assert not list(upgrade.cluster_directory.rglob("config.stored")), "the edit was stored"
    upgrade.configure_groups(*earlier)
    upgrade.run_command("cluster up cluster --detach")
    upgrade.finish_job("open")
    for name in ("open", "finished")[: 1 + has_finished_job]:
        upgrade.check_result(name)


def check_unchanged(create_upgrade, group_count, spare_count, is_empty):
    """The last worker of every group is down or, if `is_empty`, has lost its disk."""
    worker_count = GROUP_SIZE * group_count + spare_count
    last_indexes = range(GROUP_SIZE - 1, GROUP_SIZE * group_count, GROUP_SIZE)
    upgrade = create_upgrade(worker_count)
    upgrade.configure_groups(GROUP_SIZE, group_count, spare_count)
    upgrade.store_jobs()
    for index in last_indexes if is_empty else ():
        shutil.rmtree(upgrade.get_data_directory(f"workers/{index}"))
    upgrade.configure_groups(GROUP_SIZE, group_count, spare_count, () if is_empty else last_indexes)
    with upgrade.start_without_waiting():
        wait_until(lambda: len(upgrade.get_responsive_workers()) >= (GROUP_SIZE - 1) * group_count, 120)
        upgrade.check_result("finished")
        upgrade.finish_job("open")
        upgrade.check_result("open")
    if is_empty:
        with (upgrade.cluster_directory / "coordinators/0/config.toml").open("a") as file:
            file.write(f"confirmed_group_size = {GROUP_SIZE}\n")
    upgrade.configure_groups(GROUP_SIZE, group_count, spare_count)
    upgrade.run_command("cluster up cluster --detach")
    wait_until(lambda: len(upgrade.get_responsive_workers()) == worker_count, 120)
    for index in last_indexes:
        wait_until(lambda index=index: list(upgrade.get_data_directory(f"workers/{index}").glob("*/release-*")), 120)
    time.sleep(5)
    for index in last_indexes:  # Every quorum then includes a repaired worker.
        upgrade.get_worker_process(index - 1).kill()
    for name in ("open", "finished"):
        upgrade.check_result(name)


def check_stale_member(create_upgrade, is_other_store, start_order):
    """etcd member 2 returns with an earlier disk, of the same store or of the one before a loss of the metadata."""
    upgrade = create_upgrade(GROUP_SIZE, "etcd")
    upgrade.run_command("cluster up cluster --detach")
    upgrade.create_job("finished")
    upgrade.finish_job("finished")
    upgrade.run_command("cluster down cluster")
    shutil.copytree(upgrade.get_data_directory("metadata/2"), upgrade.directory / "earlier-disk")
    if is_other_store:
        for index in range(3):
            shutil.rmtree(upgrade.get_data_directory(f"metadata/{index}"))
        (upgrade.cluster_directory / "metadata/bootstrapped").unlink()
    upgrade.run_command("cluster up cluster --detach")
    upgrade.create_job("open")
    upgrade.check_result("finished")
    expected_entries = upgrade.list_audit_entries()
    upgrade.run_command("cluster down cluster")
    shutil.rmtree(upgrade.get_data_directory("metadata/2"))
    shutil.move(upgrade.directory / "earlier-disk", upgrade.get_data_directory("metadata/2"))

    upgrade.python = sys.executable
    marker_path = upgrade.cluster_directory / "metadata/bootstrapped"
    marker_text = marker_path.read_text()
    for count in range(1, 4):
        for index in range(3):
            upgrade.set_enabled(f"metadata/{index}", index in start_order[:count])
        for name in (*(f"workers/{index}" for index in range(GROUP_SIZE)), "coordinators/0", "coordinators/1"):
            upgrade.set_enabled(name, count > 1)  # Otherwise `cluster up` waits minutes for a ready cluster.
        marker_path.write_text(marker_text)  # Each host has its own.
        upgrade.run_command("cluster up cluster --detach", check=False)
    upgrade.run_command("cluster up cluster --detach")
    for is_store_lost in (False, True):
        if is_store_lost:
            time.sleep(REPAIR_SECONDS)
            upgrade.run_command("cluster down cluster")
            for index in range(3):
                shutil.rmtree(upgrade.get_data_directory(f"metadata/{index}"))
                (upgrade.cluster_directory / f"metadata/{index}/before-upgrade.audit").unlink(missing_ok=True)
            upgrade.run_command("cluster up cluster --detach")
        entries = upgrade.list_audit_entries()
        assert not (missing := [each for each in expected_entries if entries.count(each) != 1]), missing
    upgrade.finish_job("open")
    for name in ("open", "finished"):
        upgrade.check_result(name)


def check_dropped_change(create_upgrade):
    """After the upgrade, a cancellation reaches only worker 0, the store is lost, and the job is sealed."""
    upgrade = create_upgrade(GROUP_SIZE)
    upgrade.store_jobs()
    upgrade.run_command("cluster up cluster --detach")
    upgrade.create_job("later", holders="")  # The first change of a session needs a quorum before its transaction.
    job_id = json.loads(upgrade.run_command("job status open --json", "admin").stdout)["job_id"]
    for index in range(1, GROUP_SIZE):
        upgrade.get_worker_process(index).rlimit(psutil.RLIMIT_FSIZE, (0, 0))
    assert upgrade.run_command(f"job cancel {job_id}", "admin", check=False).returncode
    upgrade.run_command("cluster down cluster")
    shutil.rmtree(upgrade.cluster_directory / "metadata/sqlite")
    upgrade.configure_groups(GROUP_SIZE, 1, absent_indexes=[0])
    upgrade.run_command("cluster up cluster --detach")
    upgrade.finish_job("open")
    upgrade.configure_groups(GROUP_SIZE, 1)
    upgrade.run_command("cluster up cluster --detach")
    actions = [
        (each["action"], each["details"].get("action"), each["details"].get("outcome"))
        for each in upgrade.list_audit_entries()
        if each["job_id"] == job_id and "cancel" in (each["action"], each["details"].get("action"))
    ]
    assert actions == [("undone", "cancel", None)], actions
    upgrade.check_result("open")


SCENARIOS = {
    "raised": partial(check_edit, earlier=(6, 1, 0), edited=(7, 1, 0)),
    "raised_over_spare": partial(check_edit, earlier=(6, 1, 2), edited=(7, 1, 1)),
    "raised_two_groups": partial(check_edit, earlier=(6, 2, 2), edited=(7, 2, 2)),
    "raised_two_groups_empty_worker": partial(check_edit, earlier=(6, 2, 2), edited=(7, 2, 2), empty_indexes=[6]),
    "raised_three_groups_last_down": partial(check_edit, earlier=(6, 3, 1), edited=(7, 3, 1), absent_indexes=[5, 11]),
    "raised_with_added_group": partial(check_edit, earlier=(6, 1, 0), edited=(7, 2, 0), has_finished_job=False),
    "last_down": partial(check_unchanged, group_count=2, spare_count=2, is_empty=False),
    "last_empty": partial(check_unchanged, group_count=2, spare_count=2, is_empty=True),
    "stale_member_first": partial(check_stale_member, is_other_store=False, start_order=(2, 0, 1)),
    "member_of_other_store_first": partial(check_stale_member, is_other_store=True, start_order=(2, 0, 1)),
    "member_of_other_store_last": partial(check_stale_member, is_other_store=True, start_order=(0, 1, 2)),
    "dropped_change": check_dropped_change,
}


def run_scenario(name, directory, release_python):
    """Print the verdict, and return whether the scenario has passed."""
    started_at, failure = time.monotonic(), ""
    try:
        SCENARIOS[name](partial(Upgrade, directory, release_python))
    except Exception:
        failure = traceback.format_exc()
    finally:
        subprocess.run(
            [sys.executable, "-m", "coded_kmeans", "cluster", "down", directory / "cluster"], capture_output=True
        )
    print(f"{name}: {time.monotonic() - started_at:.0f} s, " + (f"FAILED\n{failure}" if failure else "ok"), flush=True)
    if not failure:
        shutil.rmtree(directory)
    return not failure


def run_command():
    parser = argparse.ArgumentParser(description=__doc__.splitlines()[0])
    parser.add_argument("scenarios", nargs="*", help=f"by default all of: {', '.join(SCENARIOS)}")
    parser.add_argument("--release-python", type=Path, required=True)
    parser.add_argument("--output-directory", type=Path, required=True)
    arguments = parser.parse_args()
    directory, release_python = arguments.output_directory.resolve(), arguments.release_python.absolute()
    verdicts = [run_scenario(name, directory / name, release_python) for name in arguments.scenarios or SCENARIOS]
    sys.exit(not all(verdicts))


if __name__ == "__main__":
    run_command()
