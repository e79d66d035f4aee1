"""The checks of `cluster check`, from a host and from a client (journal/sites.md)."""

import resource
from collections.abc import Callable
from datetime import UTC, datetime
from functools import partial
from pathlib import Path

import psutil
from cryptography.exceptions import InvalidSignature

from coded_kmeans.api.cluster_requests import ClusterStatus
from coded_kmeans.api.config import ClusterConfig, CoordinatorConfig, Profile, WorkerConfig, load_config
from coded_kmeans.client.sync_client import Client
from coded_kmeans.cluster import certificates
from coded_kmeans.cluster.configuration_check import check_stored_configurations
from coded_kmeans.cluster.enrollment import Credential, list_credentials
from coded_kmeans.cluster.etcd import MemberConfig, find_etcd
from coded_kmeans.cluster.etcd_peers import fetch_peer_states, fetch_serving_indexes
from coded_kmeans.cluster.link_check import Finding, Kind, list_peers, probe_links, probe_services
from coded_kmeans.errors import CodedKMeansError, InvalidInputError
from coded_kmeans.net.tls import create_ssl_context

STATUS_TIMEOUT_SECONDS = 15.0
RESERVED_FILE_COUNT = 256
"""For a process's files and clients, in addition to one connection for each worker and coordinator."""


def _run_check(kind: Kind, subject: str, check: Callable[[], object]) -> Finding:
    try:
        check()
    except (CodedKMeansError, OSError) as error:
        return Finding(kind, subject, str(error))
    return Finding(kind, subject)


def check_host(directory: Path) -> list[Finding]:
    """Check the bundle or cluster directory. Links pass only if the peers run."""
    check_stored_configurations(directory)
    cluster = load_config(directory / "cluster.toml", ClusterConfig)
    workers = [load_config(path, WorkerConfig) for path in sorted(directory.glob("workers/*/config.toml"))]
    coordinators = [
        load_config(path, CoordinatorConfig) for path in sorted(directory.glob("coordinators/*/config.toml"))
    ]
    members = [load_config(path, MemberConfig) for path in sorted(directory.glob("metadata/*/config.toml"))]
    if not (workers or coordinators or members):
        raise InvalidInputError(f"{directory} has no worker, coordinator or etcd member; pass this host's bundle")
    findings = _check_certificates(directory)
    has_valid_certificates = not any(finding.problem for finding in findings)
    findings.append(_run_check("limit", "open files", partial(_check_open_file_limit, cluster)))
    if workers:
        findings.append(_run_check("limit", "memory", partial(_check_memory, cluster, len(workers))))
    if members:
        findings.append(_run_check("service", "etcd program", find_etcd))
    if not has_valid_certificates:
        return findings
    services: list[WorkerConfig | CoordinatorConfig] = [*workers, *coordinators]
    for config in services[:1]:  # The processes of a host have the same routes.
        context = create_ssl_context(config.ca_certificate, config.certificate, config.private_key)
        findings += probe_services(cluster, context, config.create_routes(cluster))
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
    """Check a client's certificate, and a coordinator's view of the workers and the clocks."""
    findings = _check_certificates(path)
    if any(finding.problem for finding in findings):
        return findings
    try:
        with Client(path, STATUS_TIMEOUT_SECONDS) as client:
            status = client.get_cluster_status()
    except CodedKMeansError as error:
        return [*findings, Finding("service", "coordinators", str(error))]
    cluster = load_config(load_config(path, Profile).cluster, ClusterConfig)
    return [*findings, Finding("service", "coordinators"), *list_status_findings(cluster, status)]


def list_status_findings(cluster: ClusterConfig, status: ClusterStatus) -> list[Finding]:
    findings = []
    for index in sorted(status.worker_indexes):
        site, problem = cluster.find_site(cluster.worker_addresses[index]), None
        if index not in status.responsive_workers:
            problem = "it is not connected to the coordinator; run `cluster check` on its host"
        elif index in status.excluded_workers:
            problem = "it is excluded for wrong shares"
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
    """The processes raise their soft limit to the hard one."""
    limit = resource.getrlimit(resource.RLIMIT_NOFILE)[1]
    required_count = len(cluster.worker_addresses) + len(cluster.coordinator_addresses) + RESERVED_FILE_COUNT
    if limit != resource.RLIM_INFINITY and limit < required_count:
        raise CodedKMeansError(f"the hard limit is {limit}, and a process needs {required_count}; raise `ulimit -Hn`")


def _check_memory(cluster: ClusterConfig, worker_count: int) -> None:
    if worker_count * cluster.worker_memory_budget_bytes > (total_bytes := psutil.virtual_memory().total):
        raise CodedKMeansError(
            f"{worker_count} workers with a budget of {cluster.worker_memory_budget_bytes >> 20} MiB exceed this "
            f"host's {total_bytes >> 20} MiB; lower worker_memory_budget_bytes in cluster.toml"
        )


def _check_members(member: MemberConfig) -> None:
    serving_indexes = fetch_serving_indexes(member, fetch_peer_states(member))
    if indexes := [index for index in range(len(member.endpoints)) if index not in serving_indexes]:
        raise CodedKMeansError(f"members {indexes} do not serve; check their links, and run `cluster up` there")
