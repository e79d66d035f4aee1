"""Keeps each host's bundle at `hosts/ADDRESS` when hosts move, and when an address is used again."""

import tempfile
from collections import defaultdict
from pathlib import Path

from coded_kmeans.cluster.reconfiguration.roster import Roster
from coded_kmeans.errors import InvalidInputError
from coded_kmeans.storage.files import create_directory, rename_path, sync_directory

RETIRED_DIRECTORY_NAME = "retired"
"""Beside `hosts`. It receives the bundle of a retired host once another host has that address."""


def find_bundles(directory: Path, roster: Roster) -> dict[Path, Path | None]:
    """Map `hosts/ADDRESS` of each listed host to the bundle that has its processes now, or to None for a new host.

    Raise InvalidInputError if that would merge two bundles.
    """
    cluster, used_bundles = (
        roster.cluster,
        {path.parents[2] for path in directory.glob("hosts/*/metadata/*/config.toml")},
    )
    bundles_by_address = defaultdict[str, set[Path]](set)
    for kind, indexes in (("workers", cluster.worker_indexes), ("coordinators", cluster.coordinator_indexes)):
        bundles = {int(path.parent.name): path.parents[2] for path in directory.glob(f"hosts/*/{kind}/*/config.toml")}
        used_bundles.update(bundles[index] for index in bundles.keys() & indexes)
        for index, slot in roster.list_slots(kind).items():
            if index in bundles:
                bundles_by_address[slot.host.address].add(bundles[index])
    sources = {}
    for host in roster.inventory.hosts if roster.inventory else ():
        named_bundles = {directory / "hosts" / each for each in (host.address, host.previous_address) if each}
        if len(candidates := bundles_by_address[host.address] | (named_bundles & used_bundles)) > 1:
            raise InvalidInputError(
                f"host {host.address} would get the processes of {' and '.join(sorted(map(str, candidates)))}; "
                "retire the host that has its address in an earlier change"
            )
        sources[directory / "hosts" / host.address] = next(iter(candidates), None)
    return sources


def move_bundles(directory: Path, roster: Roster) -> set[Path]:
    """Rename the bundles of the hosts that have moved, and return their new paths. No host gets a retired one's."""
    moved_bundles = set()
    for bundle, source in find_bundles(directory, roster).items():
        if source != bundle and bundle.exists():
            create_directory(retired_directory := directory / RETIRED_DIRECTORY_NAME)
            bundle.rename(tempfile.mkdtemp(prefix=f"{bundle.name}-", dir=retired_directory))
            sync_directory(bundle.parent)
        if source and source != bundle:
            rename_path(source, bundle)
            moved_bundles.add(bundle)
    return moved_bundles
