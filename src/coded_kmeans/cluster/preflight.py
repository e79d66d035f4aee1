"""The checks of `cluster check`, from a host and from a client (journal/sites.md)."""

import asyncio
import resource
from collections.abc import Callable, Collection
from datetime import UTC, datetime
from functools import partial
from pathlib import Path

from cryptography.exceptions import InvalidSignature

from coded_kmeans.api.cluster_requests import ClusterStatus
from coded_kmeans.api.config import (
    ClusterConfig,
    CoordinatorConfig,
    Profile,
    WorkerConfig,
    load_config,
    validate_config,
)
from coded_kmeans.client.connections.configurations import ProfileConfigurations
from coded_kmeans.client.sync_client import Client
from coded_kmeans.cluster import certificates
from coded_kmeans.cluster.configuration_check import check_stored_configurations
from coded_kmeans.cluster.disk_check import check_disks, read_replaced_workers, read_revocation_ids
from coded_kmeans.cluster.enrollment import Credential, list_credentials
from coded_kmeans.cluster.etcd import MemberConfig, find_etcd
from coded_kmeans.cluster.etcd_peers import fetch_peer_states, fetch_serving_indexes
from coded_kmeans.cluster.link_check import (
    Finding,
    Kind,
    Peer,
    list_peers,
    probe_client_links,
    probe_links,
    probe_services,
)
from coded_kmeans.errors import CodedKMeansError, InvalidInputError
from coded_kmeans.net.interface import MAXIMUM_LANE
from coded_kmeans.net.tls import create_ssl_context
from coded_kmeans.service.configuration_file import list_active_configs
from coded_kmeans.worker.host_resources import count_usable_memory_bytes

STATUS_TIMEOUT_SECONDS = 15.0
RESERVED_FILE_COUNT = 256
"""For a process's files and clients, in addition to its connections to workers and coordinators."""


def _run_check(kind: Kind, subject: str, check: Callable[[], object]) -> Finding:
    try:
        check()
    except (CodedKMeansError, OSError) as error:
        return Finding(kind, subject, str(error))
    return Finding(kind, subject)


def _list_workers(cluster: ClusterConfig, indexes: Collection[int]) -> list[Peer]:
    return [peer for index, peer in enumerate(list_peers("worker", cluster.worker_addresses)) if index in indexes]


def _list_coordinators(cluster: ClusterConfig) -> list[Peer]:
    peers = list_peers("coordinator", cluster.coordinator_addresses)
    return [peers[index] for index in cluster.coordinator_indexes]


def _probe_worker_links(cluster: ClusterConfig, workers: list[WorkerConfig]) -> list[Finding]:
    """The workers of a host have the same routes. The coordinators show whether each one's certificate is accepted."""
    indexes = set(cluster.worker_indexes) - read_replaced_workers(workers)
    coordinators, revocation_ids, findings = _list_coordinators(cluster), read_revocation_ids(workers), list[Finding]()
    for config in (each for each in workers if each.index in indexes):
        peers = coordinators
        if not findings:  # The revocation of a local worker is reported once, by its own probe of the coordinators.
            local_indexes = indexes.intersection(each.index for each in workers)
            findings += probe_services(cluster, config, _list_workers(cluster, local_indexes))
            peers = _list_workers(cluster, indexes - local_indexes) + coordinators
        findings += probe_services(cluster, config, peers, revocation_ids)
    return findings


def check_host(directory: Path, worker_disk_bytes: int = 0) -> list[Finding]:
    """Check the bundle or cluster directory. Only the links that its processes open are tested, so peers must run."""
    validate_config(directory / "cluster.toml", cluster := check_stored_configurations(directory))
    paths = list_active_configs(directory / "workers", cluster.retired_workers)
    workers = [load_config(path, WorkerConfig) for path in paths]
    paths = list_active_configs(directory / "coordinators", cluster.retired_coordinators)
    coordinators = [load_config(path, CoordinatorConfig) for path in paths]
    members = [load_config(path, MemberConfig) for path in sorted(directory.glob("metadata/*/config.toml"))]
    if not (workers or coordinators or members):
        raise InvalidInputError(f"{directory} has no worker, coordinator or etcd member; pass this host's bundle")
    findings = _check_certificates(directory)
    has_valid_certificates = not any(finding.problem for finding in findings)
    findings.append(_run_check("limit", "open files", partial(_check_open_file_limit, cluster)))
    if workers:
        findings.append(_run_check("limit", "memory", partial(_check_memory, cluster, len(workers))))
    mount_state_paths = {
        config.data_directory: directory / kind / str(config.index) / f"{prefix}-{config.index}.mount-point"
        for kind, prefix, configs in (
            ("workers", "worker", workers),
            ("coordinators", "coordinator", [each for each in coordinators if not each.etcd_endpoints]),
            ("metadata", "etcd", members),
        )
        for config in configs
    }
    findings += check_disks(mount_state_paths, {each.data_directory for each in workers}, worker_disk_bytes)
    if members:
        findings.append(_run_check("service", "etcd program", find_etcd))
    if not has_valid_certificates:
        return findings
    findings += _probe_worker_links(cluster, workers)
    for config in coordinators:  # It has the store's revocations, so it refuses its own certificate if that is revoked.
        peer = list_peers("coordinator", cluster.coordinator_addresses)[config.index]
        findings += probe_services(cluster, config, [peer])
    for config in coordinators[:1]:
        if config.etcd_ca_certificate and config.etcd_certificate and config.etcd_private_key:
            context = create_ssl_context(config.etcd_ca_certificate, config.etcd_certificate, config.etcd_private_key)
            peers = list_peers("metadata", config.etcd_endpoints)
            findings += probe_links(cluster, context, config.create_routes(cluster), peers)
    for member in members[:1]:
        context = create_ssl_context(member.ca_certificate, member.certificate, member.private_key)
        peers = list_peers("metadata", member.endpoints) + list_peers("metadata", member.peer_addresses)
        findings += probe_links(cluster, context, member.routes, peers)
        findings.append(_run_check("service", "etcd members", partial(_check_members, member)))
    return list({(finding.kind, finding.subject, finding.problem): finding for finding in findings}.values())


def check_profile(path: Path) -> list[Finding]:
    """Check a client's certificate and links, and a coordinator's view of the workers and the clocks."""
    findings = _check_certificates(path)
    if any(finding.problem for finding in findings):
        return findings
    try:
        with Client(path, STATUS_TIMEOUT_SECONDS) as client:
            status = client.get_cluster_status()
    except CodedKMeansError as error:
        return [*findings, Finding("service", "coordinators", str(error))]
    cluster = ProfileConfigurations(profile := load_config(path, Profile)).load_latest()
    workers = _list_workers(cluster, status.worker_indexes.intersection(status.responsive_workers))
    peers = workers + _list_coordinators(cluster)
    findings += asyncio.run(probe_client_links(cluster, profile, peers, status.revocation_ids))
    return [*findings, Finding("service", "coordinators"), *list_status_findings(cluster, status)]


def list_status_findings(cluster: ClusterConfig, status: ClusterStatus) -> list[Finding]:
    findings = []
    for index in sorted(status.worker_indexes):
        site, problem = cluster.find_site(cluster.worker_addresses[index]), None
        if index not in status.responsive_workers:
            problem = "it is not connected to the coordinator; run `cluster check` on its host"
        elif index in status.excluded_workers:
            problem = "it is excluded for wrong shares"
        elif index in status.write_errors:
            problem = f"it cannot store shares: {status.write_errors[index]}"
        elif index not in status.ready_workers:
            problem = "it lacks a link to a peer, or a comparison of its records; run `cluster check` on its host"
        findings.append(Finding("service", f"worker {index}", problem, site.name if site else None))
    measured_clocks = dict.fromkeys(f"worker {index}" for index in status.responsive_workers)
    for name, seconds in (measured_clocks | status.clock_skew_seconds).items():
        problem = None if seconds is None else f"its clock differs from the cluster's time by {seconds:+.0f} s"
        findings.append(Finding("clock", name, problem))
    return findings


def _check_certificates(target: Path) -> list[Finding]:
    return [
        _run_check("certificate", str(each.certificate), partial(_check_credential, each))
        for each in list_credentials(target)
    ]


def _check_credential(credential: Credential) -> None:
    certificate, authority = (
        certificates.load_certificates(path)[0] for path in (credential.certificate, credential.ca_certificate)
    )
    if certificate.subject != certificates.build_subject(*credential.identity):
        raise CodedKMeansError(f"it is for {certificate.subject.rfc4514_string()}, not {' '.join(credential.identity)}")
    if certificate.public_key() != certificates.load_key(credential.private_key).public_key():
        raise CodedKMeansError(f"it is not for the key {credential.private_key}")
    try:
        certificate.verify_directly_issued_by(authority)
    except (ValueError, InvalidSignature):
        raise CodedKMeansError(f"it was not issued by {credential.ca_certificate}") from None
    start_time = max(certificate.not_valid_before_utc, authority.not_valid_before_utc)
    end_time = min(certificate.not_valid_after_utc, authority.not_valid_after_utc)
    if not start_time <= (now := datetime.now(UTC)) <= end_time:
        raise CodedKMeansError(f"it and its CA are valid from {start_time} to {end_time}, but the time is {now}")


def _check_open_file_limit(cluster: ClusterConfig) -> None:
    """The processes raise their soft limit to the hard one. A worker without engines serves every lane itself."""
    limit = resource.getrlimit(resource.RLIMIT_NOFILE)[1]
    peer_count = len(cluster.worker_addresses) + len(cluster.coordinator_addresses)
    required_count = peer_count + MAXIMUM_LANE * cluster.group_size + RESERVED_FILE_COUNT
    if limit != resource.RLIM_INFINITY and limit < required_count:
        raise CodedKMeansError(f"the hard limit is {limit}, and a process needs {required_count}; raise `ulimit -Hn`")


def _check_memory(cluster: ClusterConfig, worker_count: int) -> None:
    if worker_count * cluster.worker_memory_budget_bytes > (total_bytes := count_usable_memory_bytes()):
        raise CodedKMeansError(
            f"{worker_count} workers with a budget of {cluster.worker_memory_budget_bytes >> 20} MiB exceed the "
            f"{total_bytes >> 20} MiB of this host or cgroup; lower worker_memory_budget_bytes in cluster.toml"
        )


def _check_members(member: MemberConfig) -> None:
    serving_indexes = fetch_serving_indexes(member, fetch_peer_states(member))
    if indexes := [index for index in range(len(member.endpoints)) if index not in serving_indexes]:
        raise CodedKMeansError(f"members {indexes} do not serve; check their links, and run `cluster up` there")
