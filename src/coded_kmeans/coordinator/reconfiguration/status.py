"""What `cluster reconfigure` waits for before it signs the next configuration."""

import functools
import operator
from collections import Counter

from coded_kmeans.api.audit_copies import AUDIT_SCOPE, decode_entry, is_segment_name
from coded_kmeans.api.reconfiguration_requests import ReconfigurationStatus
from coded_kmeans.api.records import CLUSTER_SCOPE
from coded_kmeans.coordinator.context import Context
from coded_kmeans.coordinator.reconfiguration.transfers import (
    find_obsolete_shares,
    list_damaged_jobs,
    list_undurable_objects,
    list_untransferred_jobs,
)
from coded_kmeans.coordinator.recovery.record_table import RecordTable
from coded_kmeans.coordinator.state.progress import JobProgress
from coded_kmeans.errors import UnavailableError
from coded_kmeans.mpc.runtime.messages import build_bitmap, iterate_bitmap


def _find_record_replicas(context: Context, table: RecordTable) -> int:
    """Return the bitmap of the trusted workers that hold every record."""
    view = context.view
    workers = ~build_bitmap(view.unverified_workers)
    for scope in (CLUSTER_SCOPE, *view.jobs, *view.tombstones):
        for version in table.get_records(scope):
            workers &= table.get_replicas(version)
    return workers


def _find_audit_replicas(context: Context) -> int:
    """Return the bitmap of the workers with the same audit segments as 2 S + 1 members of group 0.

    None counts while the entry of a change is pending, because its outcome depends on the present placement.
    """
    entries = (decode_entry(each.value) for each in context.view.pending_audit_entries.values())
    if any(entry and entry.is_change for entry in entries):
        return 0
    names = set(filter(is_segment_name, context.registry.job_objects.get(AUDIT_SCOPE, ())))
    segments = {index: frozenset(names & link.objects) for index, link in context.registry.links.items()}
    counts = Counter(segments[index] for index in context.get_members(0) if index in segments)
    return build_bitmap(index for index, each in segments.items() if counts[each] >= context.read_quorum)


def _list_incomplete_groups(context: Context, table: RecordTable) -> tuple[int, ...]:
    if not (target := context.cluster.target_shape):
        return ()
    workers = _find_record_replicas(context, table) & _find_audit_replicas(context)
    counts = ((workers & build_bitmap(members)).bit_count() for members in target.groups)
    return tuple(index for index, count in enumerate(counts) if count < target.group_size - target.fault_threshold)


def _is_restartable(progress: JobProgress) -> bool:
    """A job that was cancelled while it accepted uploads can be neither sealed nor retried."""
    job = progress.job
    has_restart = job.state == "failed" or (job.state == "cancelled" and (job.is_closed or job.sealed_at is not None))
    return has_restart and not progress.has_replaced_shape and bool(job.row_count or progress.complete_stagings)


def get_reconfiguration_status(context: Context, table: RecordTable) -> ReconfigurationStatus:
    """The view must be refreshed, and agree with the records of a quorum."""
    cluster, view, registry = context.cluster, context.view, context.registry
    if not view.has_configuration:
        raise UnavailableError(f"the metadata store does not have configuration {cluster.configuration_number} yet")
    responsive = registry.get_responsive_workers(cluster.worker_indexes)
    writable = [index for index in responsive if not registry.links[index].heartbeat.write_error]
    obsolete_shares = find_obsolete_shares(context, build_bitmap(writable))
    return ReconfigurationStatus(
        configuration_number=cluster.configuration_number,
        groups=view.placement.groups,
        former_members=tuple(index for _, index in view.placement.former_members),
        usable_workers=tuple(sorted(set(writable).difference(context.suspects.excluded_workers))),
        excluded_workers=tuple(sorted(context.suspects.excluded_workers)),
        active_job_ids=tuple(job_id for job_id, each in view.jobs.items() if each.job.state in ("open", "running")),
        restartable_job_ids=tuple(job_id for job_id, each in view.jobs.items() if _is_restartable(each)),
        holders=tuple(sorted({manifest.holder for each in view.jobs.values() for manifest in each.manifests})),
        untransferred_job_ids=tuple(list_untransferred_jobs(context)) if cluster.target_shape else (),
        damaged_job_ids=tuple(list_damaged_jobs(context)),
        incomplete_groups=_list_incomplete_groups(context, table),
        undurable_job_ids=tuple(job_id for job_id, each in view.jobs.items() if list_undurable_objects(context, each)),
        obsolete_job_ids=tuple(obsolete_shares),
        obsolete_workers=tuple(iterate_bitmap(functools.reduce(operator.or_, obsolete_shares.values(), 0))),
    )
