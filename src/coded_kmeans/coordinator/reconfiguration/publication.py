"""The configuration in the metadata store, and the rule for the jobs that it lets start.

Each change of a job or of the placement is conditional on the store's configuration. So a coordinator that has missed
a later one changes nothing once that is stored.
"""

from coded_kmeans.api.records import JobRecord
from coded_kmeans.api.signed_configuration import encode_configuration
from coded_kmeans.coordinator.context import Context
from coded_kmeans.coordinator.state.audit import create_entry
from coded_kmeans.coordinator.state.catalog import CONFIGURATION_KEY
from coded_kmeans.errors import RefusedError, UnavailableError


async def publish_configuration(context: Context) -> None:
    """Write this coordinator's configuration if the store has an earlier one, as after a change or a restore."""
    cluster, view = context.cluster, context.view
    if view.is_reconciled and not view.has_configuration:
        names = "configuration_number", "privacy_threshold", "fault_threshold", "group_size", "group_count"
        entry = create_entry(context, None, "reconfigure", **{name: getattr(cluster, name) for name in names})
        record = encode_configuration(cluster)
        await context.catalog.write(
            {CONFIGURATION_KEY: view.configuration_revision}, {CONFIGURATION_KEY: record, **entry}
        )


def has_current_shape(context: Context, job: JobRecord) -> bool:
    return context.cluster.select_shape(job.configuration_number).shape_number == context.cluster.shape_number


def check_no_target(context: Context) -> None:
    if context.cluster.target_shape:
        raise UnavailableError(
            f"no job starts under configuration {context.cluster.configuration_number}, which moves the cluster to "
            "new groups; wait for `cluster reconfigure`, or repeat it if it was interrupted"
        )


def check_restart(context: Context, job: JobRecord) -> None:
    """Raise unless the failed or cancelled `job` may continue."""
    if not has_current_shape(context, job):
        raise RefusedError(
            f"job {job.job_id} cannot continue: its rows were deleted when the groups of configuration "
            f"{job.configuration_number} were replaced; create a new job"
        )
    check_no_target(context)
