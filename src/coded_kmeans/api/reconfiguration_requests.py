"""Requests that carry and follow a change of the configuration, and their responses."""

from coded_kmeans.api.configuration import Configuration
from coded_kmeans.api.messages import Groups, Message

RETIREMENT_TIMEOUT_SECONDS = 10.0
"""How long the command and a retired worker wait for each other, for the confirmation of its deletion."""


class GetConfiguration(Message, frozen=True):
    """To a worker or a coordinator. Answered by ConfigurationCopy."""


class ConfigurationCopy(Message, frozen=True):
    configuration: Configuration
    signed: bytes
    """The result of `encode_configuration`."""
    is_stored: bool
    """False while the values of a cluster that an earlier release created are unproven."""
    retention_seconds: int | None = None
    """That with which a coordinator runs. Its host may have edited it."""


class StoreConfiguration(Message, frozen=True):
    """To a worker or a coordinator. Answered by Done once this configuration or a later one is on its disk.

    A worker that it retires has then also deleted all of its objects.
    """

    signed: bytes


class GetReconfigurationStatus(Message, frozen=True):
    """Answered by ReconfigurationStatus, to administrators."""


class ReconfigurationStatus(Message, frozen=True, kw_only=True):
    configuration_number: int
    """The metadata store has it too, so no coordinator can change a job under an earlier one."""
    groups: Groups
    former_members: tuple[int, ...]
    """The workers that spares have replaced under the present shape."""
    usable_workers: tuple[int, ...]
    """Those that are responsive, can write, and are not excluded."""
    excluded_workers: tuple[int, ...] = ()
    active_job_ids: tuple[str, ...]
    """Of the open and running jobs."""
    restartable_job_ids: tuple[str, ...]
    """Of the failed and cancelled jobs whose uploads `job seal` or `job retry` can still use."""
    holders: tuple[str, ...]
    """Those with an upload in any job."""
    untransferred_job_ids: tuple[str, ...]
    damaged_job_ids: tuple[str, ...]
    """Of the jobs with a result that the target shape does not get, because it is lost."""
    incomplete_groups: tuple[int, ...]
    """The groups of the target shape in which fewer than a quorum hold every record and the audit log."""
    undurable_job_ids: tuple[str, ...]
    """Of the jobs with a transferred object that fewer than Q members hold."""
    obsolete_job_ids: tuple[str, ...]
    obsolete_workers: tuple[int, ...]
    """The responsive workers that can write and still have shares of other shapes, and the jobs of those shares."""
