"""The parts of a job's status that concern unfinished uploads and lost shares. A holder sees only its own names."""

from coded_kmeans.api.upload_requests import UnfinishedUpload
from coded_kmeans.coordinator.context import Context
from coded_kmeans.coordinator.state.progress import JobProgress
from coded_kmeans.net.interface import Identity

LISTED_LOSS_COUNT = 20


def list_unfinished_uploads(progress: JobProgress, peer: Identity) -> tuple[UnfinishedUpload, ...]:
    """Return those of `peer`, or all for an administrator."""
    return tuple(
        UnfinishedUpload(each.upload_id, each.holder, each.upload.name, each.upload.row_count, each.state)
        for each in progress.active_stagings
        if each.state != "discarded" and (peer.role == "admin" or each.holder == peer.name)
    )


def _describe_losses(context: Context, progress: JobProgress, peer: Identity) -> str | None:
    job = progress.job
    lost_names = context.lost_objects and context.lost_objects & progress.live_objects.keys()
    if not lost_names:
        return None
    are_centers_lost = not progress.commits and not lost_names.isdisjoint(progress.start.list_irreplaceable_inputs())
    items = ["the initial centers"] if are_centers_lost else []
    items += [
        f"upload {manifest.name!r} of holder {manifest.holder}"
        if peer.role == "admin" or manifest.holder == peer.name
        else f"an upload of holder {manifest.holder}"
        for manifest in progress.manifests
        if any(segment.object_name in lost_names for segment in manifest.segments)
    ]
    items += [
        f"results of iteration {commit.iteration}"
        for commit in progress.commits
        if not lost_names.isdisjoint(commit.centers + commit.releases + commit.labels)
    ]
    if not items:
        return None
    if len(items) > LISTED_LOSS_COUNT:
        items[LISTED_LOSS_COUNT:] = [f"{len(items) - LISTED_LOSS_COUNT} more"]
    can_upload = job.accepts_uploads and not are_centers_lost
    remedy = "their holders must upload the same rows again" if can_upload else "run a new job"
    return f"lost, because too few shares remain on the workers: {', '.join(items)}; {remedy}"


def describe_job_condition(context: Context, progress: JobProgress, peer: Identity) -> str | None:
    """Return what the job has lost, or else what delays its start."""
    if losses := _describe_losses(context, progress, peer):
        return losses
    if progress.job.is_closed and (count := len(progress.validating_stagings)):
        return f"the job takes no more uploads, and starts when the validation of {count} uploads has ended"
    return None
