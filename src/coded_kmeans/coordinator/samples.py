"""A coordinator's metrics."""

from collections import Counter
from collections.abc import Iterator

from coded_kmeans.api.cluster_requests import SiteStatus
from coded_kmeans.api.link_reports import list_worker_sites
from coded_kmeans.coordinator.context import Context
from coded_kmeans.coordinator.state.participants import select_participants
from coded_kmeans.coordinator.state.progress import JobProgress
from coded_kmeans.coordinator.status.links import inspect_links
from coded_kmeans.coordinator.status.pauses import find_pause_reason
from coded_kmeans.coordinator.status.sites import describe_sites
from coded_kmeans.service.monitoring import Sample


def collect_samples(context: Context, last_creation_time: float) -> Iterator[Sample]:
    """`last_creation_time` covers deleted jobs, but not those of release 0.1.0 or of a recovery from the workers."""
    group_links = inspect_links(context)
    for site in describe_sites(context, group_links):
        yield from _collect_site_samples(site)
    yield from _collect_run_samples(context)
    for group_index, links in enumerate(group_links):
        yield Sample("quorum_margin", links.quorum_margin, {"group": str(group_index)})
        inconsistency_count = context.suspects.inconsistency_counts[group_index]
        yield Sample("inconsistent_attempts_total", inconsistency_count, {"group": str(group_index)})
    for worker_index in sorted(context.suspects.suspect_workers):
        yield Sample("suspect_worker", 1, {"worker": str(worker_index)})
    for worker_index in sorted(context.suspects.excluded_workers):
        yield Sample("excluded_worker", 1, {"worker": str(worker_index)})
    for name, skew_seconds in context.clock.measure_skews().items():
        yield Sample("clock_skew_seconds", skew_seconds, {"clock": name})
    yield Sample("stalled_tasks", len(context.stalls))
    yield Sample("revocations", len(context.view.revocation_ids))
    job_counts = Counter(progress.job.state for progress in context.view.jobs.values())
    for state in ("open", "running", "succeeded", "failed", "cancelled"):
        yield Sample("jobs", job_counts[state], {"state": state})
    if context.view.is_reconciled:
        creation_times = [progress.job.created_at for progress in context.view.jobs.values()]
        yield Sample("last_job_creation_timestamp_seconds", max([last_creation_time, *creation_times]))
    for progress in context.view.jobs.values():
        yield from _collect_job_samples(context, progress)


def _collect_site_samples(site: SiteStatus) -> Iterator[Sample]:
    labels = {"site": site.name}
    yield Sample("site_workers", site.worker_count, labels)
    yield Sample("site_responsive_workers", site.responsive_worker_count, labels)
    yield Sample("site_sent_bytes_per_second", site.sent_bytes_per_second, labels)
    yield Sample("site_received_bytes_per_second", site.received_bytes_per_second, labels)
    yield Sample("site_slow", site.is_slow, labels)
    if site.lateness_seconds is not None:
        yield Sample("site_lateness_seconds", site.lateness_seconds, labels)
    for peer_site, link_count in site.failing_link_counts.items():
        if site.name <= peer_site:
            yield Sample("site_failing_links", link_count, {**labels, "peer_site": peer_site})


def _collect_run_samples(context: Context) -> Iterator[Sample]:
    registry = context.registry
    for name, counts in (("runs_total", registry.run_counts), ("repeated_runs_total", registry.repeated_run_counts)):
        site_counts = Counter[str]()
        for worker_index, site in enumerate(list_worker_sites(context.cluster)):
            site_counts[site] += counts[worker_index]
        yield from (Sample(name, count, {"site": site}) for site, count in site_counts.items())


def _collect_job_samples(context: Context, progress: JobProgress) -> Iterator[Sample]:
    job, labels = progress.job, {"job_id": progress.job.job_id}
    if job.state in ("open", "running"):
        yield Sample("job_paused", find_pause_reason(context, job) is not None, labels)
    if job.accepts_uploads and job.cutoff is not None:
        yield Sample("job_cutoff_timestamp_seconds", job.cutoff, labels)
        participants = select_participants(job, progress.manifests)
        yield Sample("job_holders_below_minimum", participants.missing_count, labels)
        for holder in participants.missing_holders:
            yield Sample("job_missing_holder", 1, {**labels, "holder": holder})
    elif job.state == "running" and job.sealed_at is not None:
        row_pass_count = job.row_count * (job.parameters.iteration_count + 1)
        yield Sample("job_progress_ratio", progress.completed_row_passes / row_pass_count, labels)
        yield Sample("job_window_end_timestamp_seconds", job.sealed_at + job.window_seconds, labels)
        if finish_time := context.finish_times.get(job.job_id):
            yield Sample("job_estimated_finish_timestamp_seconds", finish_time, labels)
    elif job.state == "failed" and job.ended_at is not None:
        yield Sample("job_failure_timestamp_seconds", job.ended_at, labels)
