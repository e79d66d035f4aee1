"""Replacements in a simulated cluster: of lost hosts, and those that release 0.4.0 made without a fence."""

import contextlib

from msgspec.structs import replace

from coded_kmeans.api.records import decode_record, encode_record, format_placement_name
from coded_kmeans.coordinator.handlers.replacement import assign_spare
from coded_kmeans.coordinator.state.catalog import GENERATION_KEY, PLACEMENT_KEY, Placement
from coded_kmeans.errors import UnavailableError


def start_empty_workers(cluster, indexes):
    for index in indexes:
        cluster.disks[index].wipe()
        cluster.workers[index].start()
    cluster.advance_time(3)


def replace_without_quorum(cluster, index):
    """The replacement takes effect, even if no quorum can confirm it yet."""
    with contextlib.suppress(UnavailableError):
        cluster.call("admin", "replace_worker", index)
    assert index not in sum(cluster.read_groups(), ())


def write_unfenced_replacements(cluster, indexes):
    """Write each placement to the store and to the running workers, as release 0.4.0 did."""
    running_indexes = [index for index, machine in enumerate(cluster.workers) if machine.is_up]
    placement = Placement.create_initial(cluster.config)
    cluster.scheduler.call_later(20, lambda: None)  # The scheduler needs an event while every machine is stopped.
    with cluster.stop_machines(cluster.coordinators + [cluster.workers[index] for index in running_indexes]):
        cluster.advance_time(6)
        for index in indexes:
            placement = replace(
                assign_spare(placement, cluster.config, index, placement.spare_workers), earlier_members=()
            )
            cluster.database.transact({}, {PLACEMENT_KEY: (data := encode_record(placement))}, None)
            for each in running_indexes:
                cluster.disks[each].objects[format_placement_name(len(placement.spare_workers))] = data
    cluster.advance_time(3)


def _convert_generation(data, revoked_spares):
    fields = decode_record(data, dict) | {"revoked_spares": revoked_spares}
    fields.pop("has_placement_fences", None)
    return encode_record(fields)


def convert_generations_to_release_0_4(cluster, revoked_spares=()):
    """A worker reads a record from its disk for each request, and no digest covers these fields."""
    for disk in cluster.disks:
        for name in [each for each in disk.objects if each.startswith("cluster/generation-")]:
            disk.objects[name] = _convert_generation(disk.objects[name], revoked_spares)


def convert_store_to_release_0_4(saved):
    entry = saved["entries"][GENERATION_KEY]
    saved["entries"][GENERATION_KEY] = entry._replace(value=_convert_generation(entry.value, ()))
