"""A raised `group_size` shifts the positions of the later groups. No repair may then reach a secret's point."""

from contextlib import suppress
from types import SimpleNamespace

import msgspec
import numpy as np
import pytest

from coded_kmeans.api.configuration import Configuration, ConfigurationError
from coded_kmeans.errors import RefusedError
from coded_kmeans.net.interface import Identity
from coded_kmeans.service.configuration_guard import ConfigurationGuard
from coded_kmeans.worker.earlier_records import collect_evidence
from tests.simulation.recovery import ROWS, start_recovery_cluster


def create_guard(identity, configuration, **evidence):
    return ConfigurationGuard(identity, configuration, "file", False, lambda: None, **evidence)


def list_admitted_workers(cluster, indexes):
    """Return those of the workers `indexes` that start, and that a coordinator without a stored copy admits."""
    configuration, guards, admitted = Configuration.create(cluster.config), {}, set()
    for index in indexes:
        objects = cluster.disks[index].objects
        evidence = collect_evidence(SimpleNamespace(list_names=objects.keys, read=objects.get))
        with suppress(ConfigurationError):
            evidence.check_configuration(configuration, "file", "records")
            size = evidence.find_minimum_group_size(configuration, "file", index, objects)
            options = {"has_jobs": evidence.has_jobs, "minimum_group_size": size}
            guards[index] = create_guard(Identity("worker", str(index)), configuration, **options)
    coordinator_guard = create_guard(Identity("coordinator", "0"), configuration)
    for index in 2 * list(guards):  # A refused worker connects again.
        with suppress(RefusedError):
            coordinator_guard.check_greeting(Identity("worker", str(index)), guards[index].create_greeting())
            admitted.add(index)
    return admitted


@pytest.mark.parametrize("has_guard", [True, False])
def test_worker_that_is_added_to_the_second_group_receives_rows_only_without_the_guard(has_guard):
    with start_recovery_cluster(group_count=2, spare_count=2) as cluster:
        raised_config = msgspec.structs.replace(cluster.config, group_size=7)
        for machine in (*cluster.workers, *cluster.coordinators):
            machine.kill()
        for disk in cluster.disks:
            disk.objects.clear()
        cluster.load_store(cluster.empty_store)
        cluster.config = msgspec.structs.replace(cluster.config, worker_addresses=raised_config.worker_addresses[:12])
        for machine in (processes := [*cluster.workers[:12], *cluster.coordinators]):
            machine.start()
        cluster.advance_time(5)
        cluster.create_job("abc")
        cluster.advance_time(5)
        for machine in processes:
            machine.kill()

        cluster.config = raised_config
        admitted = list_admitted_workers(cluster, range(14)) if has_guard else set(range(13)) - {6}
        for machine in (*map(cluster.workers.__getitem__, admitted), *cluster.coordinators):
            machine.start()
        cluster.advance_time(30)
        content = b"".join(cluster.disks[12].objects.values())
        assert any(rows[:4, 0].astype(np.uint64).tobytes() in content for rows in ROWS.values()) != has_guard


def test_added_group_without_jobs_does_not_prove_the_size():
    """An open job without initial centers is the only one whose record lacks the group count."""
    with start_recovery_cluster(spare_count=8) as cluster:
        raised_config = msgspec.structs.replace(cluster.config, group_size=7, group_count=2)
        cluster.create_job(initial_centers="k-means++", cluster_count=2, feature_count=2)
        cluster.advance_time(5)
        for index, disk in enumerate(cluster.disks):
            for name in [name for name in disk.objects if index >= 6 or "generation-" in name]:
                del disk.objects[name]  # The fence of a cluster with spares would contradict the edit.
        cluster.config = raised_config
        assert list_admitted_workers(cluster, range(14)) & {6, 12, 13} == set()


def test_unchanged_groups_keep_their_quorums_without_their_last_workers():
    with start_recovery_cluster(group_count=3) as cluster:
        cluster.create_job()
        cluster.advance_time(5)
        indexes = {index for index in range(18) if index % 6 < 5}
        assert list_admitted_workers(cluster, indexes) == indexes
