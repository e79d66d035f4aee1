"""Builds release 0.1.0 from the git history, runs a night by its guide, and follows today's upgrade procedure."""

import json
import re
import shutil
import site
import subprocess
import sys
import sysconfig
import venv
from importlib.metadata import version

import numpy as np
import pytest

from coded_kmeans.cluster.launcher import LocalCluster
from coded_kmeans.net.handshake import PROTOCOL_VERSION
from tests.cli.support import wait_until
from tests.support.guides import ROOT, Shell, choose_network, parse_sections

RELEASE_COMMIT = "32210c0"
OLD_COMMAND = "PYTHONPATH=$PWD/old-release python -m coded_kmeans"
NEW_COMMAND = f"{sys.executable} -m coded_kmeans"
MONITOR = "--cacert cluster/ca.crt --cert cluster/profiles/admin.crt --key cluster/profiles/admin.key --noproxy '*'"


@pytest.fixture
def shell(tmp_path):
    """Its virtual environment has the release. pip works offline, with the libraries of the tests' environment."""
    if subprocess.run(["git", "cat-file", "-e", RELEASE_COMMIT], cwd=ROOT).returncode:
        pytest.skip(f"the clone lacks commit {RELEASE_COMMIT}")
    venv.create(tmp_path / "venv", symlinks=True)
    site_directory = tmp_path / sysconfig.get_path("purelib", vars={"base": "venv"})
    (site_directory / "libraries.pth").write_text("\n".join(site.getsitepackages()))
    shutil.copytree(ROOT / "src", tmp_path / "source/src", ignore=shutil.ignore_patterns("*.so", "*.egg-info"))
    for name in ("pyproject.toml", "setup.py", "README.md"):
        shutil.copy(ROOT / name, tmp_path / "source")
    variables = {"NETWORK": choose_network(), "SOURCE": str(tmp_path / "source"), "PYTHONPATH": ""}
    # pip reads this false value as --no-build-isolation.
    shell = Shell(tmp_path, tmp_path / "venv", PIP_NO_INDEX="1", PIP_NO_BUILD_ISOLATION="0", **variables)
    shell.run_script(
        f'git -C "{ROOT}" archive --prefix release/ {RELEASE_COMMIT} | tar x; python -m pip install ./release'
    )
    shutil.copytree(site_directory / "coded_kmeans", tmp_path / "old-release/coded_kmeans")
    yield shell
    for bundle in tmp_path.glob("hosts/*"):
        LocalCluster(bundle).stop()


def get_refusal(own_version, peer_version):
    return f"uses protocol version {peer_version}, but this process uses protocol version {own_version}; install"


def assert_worker_is_refused(shell, host, expected_refusal):
    wait_until(lambda: expected_refusal in shell.run_script(f"curl -sS {MONITOR} https://{host}:7501/health"))
    assert len(json.loads(shell.run_script("coded-kmeans cluster status $ADMIN --json"))["responsive_workers"]) == 4


def assert_result_equals_reference(shell, job):
    shell.run_script(
        f"coded-kmeans job wait {job} $ADMIN\n"
        f"coded-kmeans download {job} --output-directory downloaded --profile south/south.toml"
    )
    for name, expected_name in (("centers", "centers"), ("labels", "labels/south")):
        expected = np.load(shell.directory / f"reference/{expected_name}.npy")
        np.testing.assert_array_equal(np.load(shell.directory / f"downloaded/{name}.npy"), expected, strict=True)


def test_upgrade_from_the_release_keeps_its_jobs_and_refuses_mixed_versions(shell, tmp_path):
    old_guide = parse_sections(tmp_path / "release/docs/operator-guide.md")
    # test_upgrade.py covers SQLite, so the first three hosts get an etcd member, as in production.
    add_members = "    if [[ $host = *.[123] ]]; then echo 'etcd = true'; fi\ndone > inventory.toml"
    shell.run_script(old_guide["Create the cluster"].replace("done > inventory.toml", add_members))
    assert len(list(tmp_path.glob("hosts/*/metadata/*/data/member"))) == 3
    shell.run_script(old_guide["Add holders"] + old_guide["Run a night"])
    shell.run_script(
        "coded-kmeans reference job.toml north.npy south.npy --output-directory reference\n"
        "sed s/nightly/open/ job.toml > open.toml; coded-kmeans job create open.toml $ADMIN\n"
        "coded-kmeans upload open north.npy --profile north/north.toml"
    )
    assert "--version" in shell.read_error("coded-kmeans --version", exit_status=2)

    # A bank and a host upgrade too early.
    assert get_refusal(PROTOCOL_VERSION, 2) in shell.read_error(f"{NEW_COMMAND} job list --profile north/north.toml")
    shell.run_script(f"coded-kmeans cluster down hosts/$NETWORK.4; {NEW_COMMAND} cluster up hosts/$NETWORK.4 --detach")
    assert_worker_is_refused(shell, "$NETWORK.4", get_refusal(PROTOCOL_VERSION, 2))

    output = shell.run_script(parse_sections(ROOT / "docs/operator-guide.md")["Upgrade"])
    assert f"coded-kmeans {version('coded-kmeans')} (protocol version {PROTOCOL_VERSION})" in output
    assert str(tmp_path / "venv") in shell.run_script("python -c 'import coded_kmeans; print(coded_kmeans)'")
    assert_result_equals_reference(shell, "nightly")

    # A bank and a host have not upgraded. The job that was open during the upgrade runs without that host.
    upload = "upload open south.npy --profile south/south.toml"
    assert get_refusal(2, PROTOCOL_VERSION) in shell.read_error(f"{OLD_COMMAND} {upload}")
    shell.run_script(f"coded-kmeans cluster down hosts/$NETWORK.4; {OLD_COMMAND} cluster up hosts/$NETWORK.4 --detach")
    assert_worker_is_refused(shell, "$NETWORK.4", get_refusal(2, PROTOCOL_VERSION))
    output = shell.run_script(
        f"coded-kmeans {upload}; coded-kmeans job seal open $ADMIN; coded-kmeans job status open $ADMIN"
    )
    assert re.search(r"rows +1,?300", output)
    assert_result_equals_reference(shell, "open")

    # The release's job file runs unchanged, and every quorum includes the host that upgraded last.
    shell.run_script(
        "coded-kmeans cluster down hosts/$NETWORK.4; coded-kmeans cluster up hosts/$NETWORK.4 --detach\n"
        "coded-kmeans cluster status $ADMIN --wait-ready 300; coded-kmeans cluster down hosts/$NETWORK.3"
    )
    shell.run_script(old_guide["Run a night"])
    assert_result_equals_reference(shell, "nightly")
