"""Three nights that only the timer's command starts, with one unchanged job file and the commands of both guides.

The wall clocks of all processes jump to each cutoff and each evening. No night is sealed before its cutoff.
"""

import json
import re
from pathlib import Path

import numpy as np
import pyarrow.parquet as pq
import pytest

from coded_kmeans.cluster.launcher import LocalCluster
from tests.cli.support import wait_until
from tests.support.guides import ROOT, Shell, parse_sections, read_timer_command

BANK_GUIDE = parse_sections(ROOT / "docs/bank-guide.md")
ADMIN, NORTH = (f"--profile practice/profiles/{name}.toml" for name in ("admin", "north"))
SOUTH_UPLOAD = BANK_GUIDE["The other bank uploads, and the job is sealed (operator)"].splitlines()[0]
SEAL_WITHOUT_SOUTH = re.search(
    "coded-kmeans job seal .*", parse_sections(ROOT / "docs/operator-guide.md")["A holder is late"]
)[0]
LATE_NIGHT_INDEX = 1


class Consortium:
    def __init__(self, directory):
        self.directory, self._offset_file = directory, directory / "clock-offset"
        site_directory = Path(__file__).with_name("shifted_clock")
        self.shell = Shell(
            directory, ADMIN=ADMIN, PYTHONPATH=str(site_directory), CLOCK_OFFSET_FILE=str(self._offset_file)
        )
        self.set_clock_offset(hours=0)

    def set_clock_offset(self, hours):
        (temporary_file := self._offset_file.with_suffix(".new")).write_text(str(3600 * hours))
        temporary_file.replace(self._offset_file)

    def read_json(self, command):
        return json.loads(self.shell.run_script(f"coded-kmeans {command} --json 2>/dev/null"))

    def start_evening(self, night_index):
        """Advance the clocks, and wait until the coordinator has every worker's new time."""
        self.set_clock_offset(hours=24 * night_index)
        wait_until(lambda: not self.read_json(f"cluster status {ADMIN}")["clock_skew_seconds"])

    def assert_result_equals_reference(self, night_index, paths):
        source = f"--source-state state-{night_index - 1}" if night_index else ""
        self.shell.run_script(
            f"coded-kmeans reference practice/job.toml {paths} --output-directory reference {source} "
            f"--save-state state-{night_index}"
        )
        centers, labels = (np.load(self.directory / f"reference/{name}.npy") for name in ("centers", "labels/accounts"))
        assert np.isfinite(centers).all()
        assert np.load(self.directory / "result/centers.npy").tobytes() == centers.tobytes()
        downloaded = pq.read_table(self.directory / "result/labels.parquet")
        np.testing.assert_array_equal(downloaded["cluster_label"], labels)

        # The job file's transforms, computed without the client. Distances are those of the unclipped values.
        accounts = pq.read_table(self.directory / "accounts")
        balances = np.arcsinh(accounts["balance"].to_numpy() / 1000)
        counts = np.log1p(accounts["transaction_count"].fill_null(0).to_numpy())
        distances = np.linalg.norm(np.stack([balances, counts, accounts["is_business"]], 1) - centers[labels], axis=1)
        np.testing.assert_allclose(downloaded["center_distance"], distances, atol=1e-9)
        report = json.loads((self.directory / "report/report.json").read_text())
        assert report["inertia"] == pytest.approx((distances**2).sum())
        assert [cluster["row_count"] for cluster in report["clusters"]] == np.bincount(labels).tolist()
        assert [row["iteration"] for row in report["convergence"]] == [1, 2, 3]
        assert "<svg" in (self.directory / "report/convergence.svg").read_text()


@pytest.fixture
def consortium(tmp_path):
    yield Consortium(tmp_path)
    LocalCluster(tmp_path / "practice").stop()


def recover_from_missed_cutoff(shell):
    assert "south" in shell.read_error(f"coded-kmeans job wait nightly {NORTH}")
    assert "never sealed" in shell.read_error("coded-kmeans job retry nightly $ADMIN")
    shell.read_error("coded-kmeans job extend nightly --cutoff $(date -u -d '+40 hours' +%FT%TZ) $ADMIN")
    shell.read_error(SOUTH_UPLOAD)
    shell.run_script(SEAL_WITHOUT_SOUTH)


def test_three_nights_with_a_bank_that_misses_a_cutoff(consortium):
    shell, job_ids = consortium.shell, []
    shell.run_script(BANK_GUIDE["Start a practice cluster (operator)"] + BANK_GUIDE["Scale the features"])
    for night_index in range(3):
        is_south_late = night_index == LATE_NIGHT_INDEX
        consortium.start_evening(night_index)
        output = shell.run_script(f"(cd practice && {read_timer_command()})")
        assert ("k-means++" in output) == (night_index == 0)
        job_ids.append(re.search("^[0-9a-f]{16}$", output, re.MULTILINE)[0])
        assert job_ids[-1] in shell.read_error(f"(cd practice && {read_timer_command()})")  # The unit's retry.

        assert "default_rng(1)" in BANK_GUIDE["Export the rows"]
        shell.run_script(BANK_GUIDE["Export the rows"].replace("default_rng(1)", f"default_rng({1 + night_index})"))
        shell.run_script(BANK_GUIDE["Check, then upload"] + ("" if is_south_late else SOUTH_UPLOAD))
        consortium.set_clock_offset(hours=24 * night_index + 7)
        if is_south_late:
            recover_from_missed_cutoff(shell)
        output = shell.run_script(BANK_GUIDE["Download and verify"] + BANK_GUIDE["Judge the result"])
        assert "Verified 10000 labels" in output and "holder south" not in output
        assert bool(re.search("sealed without +south", output)) == is_south_late
        consortium.assert_result_equals_reference(night_index, "accounts" if is_south_late else "accounts south.csv")

    jobs = consortium.read_json(f"job list {ADMIN}")
    assert [(job["job_id"], job["state"], job["row_count"], job["start"], job["source_job_id"]) for job in jobs] == [
        (job_ids[0], "succeeded", 15_000, "k-means++", None),
        (job_ids[1], "succeeded", 10_000, "job", job_ids[0]),
        (job_ids[2], "succeeded", 15_000, "job", job_ids[1]),
    ]
    entries = consortium.read_json(f"audit {ADMIN}")
    for night_index, job_id in enumerate(job_ids):
        actions = [f"{entry['identity']} {entry['action']}" for entry in entries if entry["job_id"] == job_id]
        middle = ["0 fail", "admin seal"] if night_index == LATE_NIGHT_INDEX else ["south upload", "0 seal"]
        assert list(dict.fromkeys(actions)) == [
            *("admin create", "north upload", *middle, "0 succeed", "north request_download")
        ]
