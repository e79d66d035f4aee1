"""The coordinator's event loop renews its lease, so it must not build large circuits."""

import asyncio

from coded_kmeans.api.tasks import AssignTask
from coded_kmeans.planning import sizing
from tests.simulation.test_stragglers import run_job


def test_first_program_of_a_batch_with_many_clusters_is_built_in_a_thread(monkeypatch):
    def record_build(group, task):
        if isinstance(task, AssignTask) and task.segments:
            building_tasks.setdefault(task.needs_totals, asyncio.current_task())
        return build_program(group, task)

    building_tasks, build_program = {}, sizing.build_program
    monkeypatch.setattr(sizing, "build_program", record_build)
    run_job(0, 1, cluster_count=65)
    assert building_tasks == {True: None, False: None}  # A simulated thread runs outside any asyncio task.
