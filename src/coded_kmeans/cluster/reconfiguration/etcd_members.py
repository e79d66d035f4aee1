"""The bundles' part of a change of the etcd members. The operators then start an empty store on the new members.

No membership is changed online, because a reconciliation recovers every confirmed record from the workers.
"""

import shutil
from collections.abc import Collection, Sequence
from pathlib import Path

from coded_kmeans.api.config import load_config
from coded_kmeans.cluster.certificates import CertificateAuthority
from coded_kmeans.cluster.directory import create_host_endpoint
from coded_kmeans.cluster.directory_writer import copy_public_file, get_addresses, update_config, write_member
from coded_kmeans.cluster.etcd import MemberConfig
from coded_kmeans.cluster.etcd_revocations import update_revocation_list
from coded_kmeans.cluster.inventory import ETCD_CLIENT_PORT_OFFSET, ETCD_PEER_PORT_OFFSET, Host
from coded_kmeans.service.configuration_file import RETIRED_FILE_NAME


def order_members(directory: Path, hosts: Sequence[Host], endpoints: Sequence[str]) -> dict[str, Host]:
    """Return `hosts` by client address, in index order. A member in `endpoints` keeps its index if it can."""
    members = {create_host_endpoint(directory, host, ETCD_CLIENT_PORT_OFFSET).address: host for host in hosts}
    kept = {index: address for index, address in enumerate(endpoints[: len(members)]) if address in members}
    others = (address for address in members if address not in kept.values())
    addresses = [kept.get(index) or next(others) for index in range(len(members))]
    return {address: members[address] for address in addresses}


def write_members(
    directory: Path,
    hosts: Sequence[Host],
    issuer: CertificateAuthority | None,
    public_files: Sequence[Path],
    revocation_ids: Collection[str],
) -> set[Path]:
    """Make `hosts` the members, in this order. Return the bundles that have a coordinator, or have or had a member."""
    members, peers = (
        [create_host_endpoint(directory, host, offset) for host in hosts]
        for offset in (ETCD_CLIENT_PORT_OFFSET, ETCD_PEER_PORT_OFFSET)
    )
    endpoints, peer_addresses = get_addresses(members), get_addresses(peers)
    bundles, kept_indexes = {member.root for member in members}, set()
    for path in sorted(directory.glob("hosts/*/metadata/*/config.toml")):
        config = load_config(path, MemberConfig)
        bundles.add(path.parents[2])
        if config.endpoints[config.index] in endpoints[config.index :][:1]:
            update_config(path, endpoints=list(endpoints), peer_addresses=list(peer_addresses))
            kept_indexes.add(config.index)
        else:
            shutil.rmtree(path.parent)
    for index, member in enumerate(members):
        if index not in kept_indexes:
            shutil.rmtree(member.root / "metadata" / str(index), ignore_errors=True)
            write_member(directory, member, index, issuer, endpoints, peer_addresses)
        # The new store has no revocations before its reconciliation.
        update_revocation_list(load_config(member.root / f"metadata/{index}/config.toml", MemberConfig), revocation_ids)
        for path in public_files:
            copy_public_file(path, member.root)
    # Last, and the highest index at the very end: a repetition compares the inventory with that coordinator's file.
    for path in sorted(directory.glob("hosts/*/coordinators/*/config.toml"), key=lambda each: int(each.parent.name)):
        update_config(path, etcd_endpoints=list(endpoints))
        if not path.with_name(RETIRED_FILE_NAME).exists():
            bundles.add(path.parents[2])
    return bundles
