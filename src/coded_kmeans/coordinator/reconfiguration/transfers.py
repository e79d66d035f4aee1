"""The jobs whose results a change of the shape must transfer."""

from coded_kmeans.coordinator.context import Context


def list_untransferred_jobs(context: Context) -> list[str]:
    """No result is transferred yet, so a job with results blocks the change until it is deleted."""
    return [job_id for job_id, progress in context.view.jobs.items() if progress.commits]


def count_obsolete_objects(context: Context) -> int:
    return 0
