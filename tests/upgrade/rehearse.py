"""Upgrades real clusters of each earlier release by the guide, and checks all stored data. CI does not run it.

Usage: python -m tests.upgrade.rehearse --wheel WHEEL --output-directory DIR [RELEASE-STORE ...]

Each release is built from the git history into its own virtual environment, with the libraries of its lock file, so pip
needs its package index. `rehearsal_phases.py` runs in that environment. The directory of a failed scenario is kept.
"""

import argparse
import os
import shutil
import subprocess
import sys
import time
import traceback
import venv
from pathlib import Path

from tests.support.guides import ROOT, Shell, choose_network, parse_sections

RELEASE_COMMITS = {"0.1.0": "32210c0", "0.2.0": "27bf4e7", "0.3.0": "94723cb", "0.4.0": "1244745"}
SCENARIOS = [f"{release}-{store}" for release in RELEASE_COMMITS for store in ("etcd", "sqlite")]
RUN_PHASE = f"python {Path(__file__).with_name('rehearsal_phases.py')}"
STOP_HOSTS = "for bundle in hosts/*; do coded-kmeans cluster down $bundle; done\n"
START_HOSTS = """for bundle in hosts/*; do coded-kmeans cluster up $bundle --detach; done
coded-kmeans cluster status $ADMIN --wait-ready 300
"""
CONFIG = "--config hosts/$NETWORK.1/coordinators/0/config.toml"
DELETE_ETCD_STORE = "rm -r hosts/*/metadata/*/data hosts/*/metadata/*/before-upgrade.audit\n"
ADD_MEMORY_FRACTION = "sed -i '1i worker_memory_fraction = 0.6' $(find cluster hosts -name cluster.toml)\n"

# One machine with two groups and two spares. The links give it the paths of the guide.
CREATE_LOCAL_CLUSTER = """
coded-kmeans cluster init cluster --workers 14 --group-size 6 --privacy-threshold 1 --fault-threshold 1 \
    --holders north,south --worker-memory 512
ADMIN="--profile cluster/profiles/admin.toml"
mkdir hosts && ln -s ../cluster hosts/$NETWORK.1 && ln -s cluster/profiles north && ln -s cluster/profiles south
coded-kmeans cluster up cluster --detach
"""
RECONFIGURE_LOCAL_CLUSTER = """
coded-kmeans cluster reconfigure cluster --privacy-threshold 2 --fault-threshold 2 --group-size 11 --timeout 900
"""
RECONFIGURE_HOSTS = """
if ! grep -q ^operator inventory.toml; then sed -i 's/^address = \\(.*\\)/&\\noperator = \\1/' inventory.toml; fi
for host in $NETWORK.{11..14}; do
    printf '[[hosts]]\\naddress = "%s"\\nlisten_address = "%s"\\noperator = "%s"\\n' $host $host $host
done >> inventory.toml
sed -n 's/^operator = \\(.*\\)/[[sites]]\\nname = \\1\\nuplink_megabits_per_second = 1000/p' inventory.toml > sites.toml
cat sites.toml >> inventory.toml
RECONFIGURE="coded-kmeans cluster reconfigure cluster --inventory inventory.toml --keys --timeout 900"
$RECONFIGURE
for host in $NETWORK.{11..14}; do cp -r cluster/hosts/$host hosts/; coded-kmeans cluster up hosts/$host --detach; done
$RECONFIGURE --fault-threshold 2
"""


def build_release(release, directory):
    """Leave the release's source in `directory/source`, its wheel, and its libraries in `directory/venv`."""
    if list(directory.glob("*.whl")):
        return
    shutil.rmtree(directory, ignore_errors=True)
    venv.create(directory / "venv", symlinks=True, with_pip=True)
    Shell(directory, directory / "venv", PYTHONPATH="").run_script(
        f"git -C {ROOT} archive --prefix source/ {RELEASE_COMMITS[release]} | tar x\n"
        "python -m pip wheel --no-deps --wheel-dir wheel ./source\n"
        "python -m pip install --constraint source/requirements.lock wheel/*.whl\n"
        "python -m pip uninstall --yes coded-kmeans; mv wheel/*.whl ."
    )


def list_steps(release, store, release_directory):
    """Return each step's name and script."""
    old_guide = parse_sections(release_directory / "source/docs/operator-guide.md")
    if store == "etcd":
        add_members = "    if [[ $host = *.[123] ]]; then echo 'etcd = true'; fi\ndone > inventory.toml"
        create = (
            old_guide["Create the cluster"].replace("done > inventory.toml", add_members) + old_guide["Add holders"]
        )
        change = old_guide["Renew and revoke certificates"]
        delete_store, reconfigure = DELETE_ETCD_STORE, RECONFIGURE_HOSTS
    else:
        create, change = CREATE_LOCAL_CLUSTER, "coded-kmeans cluster replace-worker 7 $ADMIN\n"
        delete_store, reconfigure = "rm -r cluster/metadata/sqlite\n", RECONFIGURE_LOCAL_CLUSTER

    def restore_snapshot(name):
        # The etcd members must run, so only the coordinator is stopped.
        return (
            "kill $(cat hosts/$NETWORK.1/coordinators/0/process.pid); sleep 2\n"
            f"coded-kmeans metadata restore {name}.snapshot {CONFIG}\n{START_HOSTS}{RUN_PHASE} check"
        )

    return {
        "install": f"python -m pip install --no-deps {release_directory}/*.whl",
        "create": create + old_guide["Run a night"] + f"coded-kmeans metadata backup first-night.snapshot {CONFIG}",
        "store": f"{RUN_PHASE} store\n{change}{RUN_PHASE} interrupt",
        "upgrade": parse_sections(ROOT / "docs/operator-guide.md")["Upgrade"] + f"{RUN_PHASE} check",
        "finish": f"{RUN_PHASE} finish; {RUN_PHASE} check; {RUN_PHASE} files",
        "restore": restore_snapshot("before-upgrade"),
        "lose the store": f"{STOP_HOSTS}{delete_store}{ADD_MEMORY_FRACTION}{START_HOSTS}{RUN_PHASE} check",
        "reconfigure": f"{reconfigure}{RUN_PHASE} warm-start; {RUN_PHASE} check",
        "restore the oldest snapshot": restore_snapshot("first-night"),
    }.items()


def run_scenario(name, output_directory, wheel_path):
    """Print each step's output and the verdict, and return whether the scenario has passed."""
    release, store = name.split("-")
    build_release(release, release_directory := output_directory / release)
    shutil.rmtree(directory := output_directory / name, ignore_errors=True)
    shutil.copytree(release_directory / "venv", directory / "venv", symlinks=True, copy_function=os.link)
    variables = {"NETWORK": choose_network(), "SOURCE": str(wheel_path), "PYTHONPATH": "", "RELEASE": release}
    shell = Shell(directory, directory / "venv", XDG_STATE_HOME=str(directory / "state"), **variables)
    shell.environment.pop("PYTHONDONTWRITEBYTECODE", None)
    started_at, failure = time.monotonic(), ""
    try:
        for step, script in list_steps(release, store, release_directory):
            output = shell.run_script(script)
            with (directory / "steps.log").open("a") as log:
                log.write(f"## {step}\n{output}")
            summary = "; ".join(line[7:] for line in output.splitlines() if line.startswith("phase: "))
            print(f"{name}: {time.monotonic() - started_at:.0f} s, {step}: {summary}", flush=True)
    except AssertionError:
        failure = traceback.format_exc()[-6000:]
    finally:
        for bundle in directory.glob("hosts/*"):
            subprocess.run([sys.executable, "-m", "coded_kmeans", "cluster", "down", bundle], capture_output=True)
    print(f"{name}: " + (f"FAILED\n{failure}" if failure else "ok"), flush=True)
    if not failure:
        shutil.rmtree(directory)
    return not failure


def run_command():
    parser = argparse.ArgumentParser(description=__doc__.splitlines()[0])
    parser.add_argument("scenarios", nargs="*", help=f"by default all of: {', '.join(SCENARIOS)}")
    parser.add_argument("--wheel", type=Path, required=True, help="of `make wheel`")
    parser.add_argument("--output-directory", type=Path, required=True)
    arguments = parser.parse_args()
    paths = arguments.output_directory.resolve(), arguments.wheel.resolve()
    verdicts = [run_scenario(name, *paths) for name in arguments.scenarios or SCENARIOS]
    sys.exit(not all(verdicts))


if __name__ == "__main__":
    run_command()
