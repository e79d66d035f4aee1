"""Many small uploads at once, in the simulation. Their validations wait for hops, not for bandwidth."""

from dataclasses import replace

import numpy as np
import pytest

from coded_kmeans.api.config import ClusterConfig
from coded_kmeans.api.tasks import ValidateTask
from coded_kmeans.coordinator.scheduling import admission, validation_merger
from coded_kmeans.coordinator.scheduling.attempt import Attempt
from tests.simulation.network import SimulatedConnection
from tests.simulation.runner import run_scenario
from tests.simulation.scenario import UPLOAD_DEFECTS, Upload, draw_scenario

UPLOAD_COUNT = 18
MESH_LATENCY_SECONDS = 0.05
CLUSTER = ClusterConfig(
    cluster_id="simulation",
    privacy_threshold=1,
    fault_threshold=1,
    group_size=4,
    group_count=1,
    worker_addresses=tuple(f"worker-{index}:1" for index in range(4)),
    coordinator_addresses=("coordinator-0:1",),
)


def measure_acknowledgement_seconds(defect="range"):
    """Return the virtual time from the first staging to the last manifest. One first version has `defect`."""
    generator, times = np.random.default_rng(0), []
    uploads = [Upload("abc"[index % 3], str(index), 0.0, generator.random((1, 1))) for index in range(UPLOAD_COUNT)]
    scenario = replace(
        draw_scenario(0),
        cluster=CLUSTER,
        latency_seconds=0.001,
        batch_block_limit=32,
        iteration_count=1,
        initial_centers=generator.random((2, 1)),
        uploads=(replace(uploads[0], defect=defect), *uploads[1:]),
        seal_seconds=60.0,
        mode="faults",
    )

    def prepare_cluster(cluster, injector):
        def record_time(writes):
            if any(value and ("/staging/" in key or "/manifest/" in key) for key, value in writes.items()):
                times.append(cluster.scheduler.now)

        cluster.on_transaction = record_time

    violations = run_scenario(scenario, 0, prepare_cluster=prepare_cluster).violations
    assert not violations, violations
    return times[-1] - times[0]


def test_small_validations_share_slots(monkeypatch):
    transmit = SimulatedConnection._transmit

    def delay_mesh_frame(connection, frame):
        if connection._is_mesh:
            connection._arrival_time = connection._fabric.scheduler.now + MESH_LATENCY_SECONDS
        transmit(connection, frame)

    monkeypatch.setattr(SimulatedConnection, "_transmit", delay_mesh_frame)
    monkeypatch.setattr(validation_merger, "MAXIMUM_MERGED_COUNT", 1)
    seconds = measure_acknowledgement_seconds()
    monkeypatch.setattr(validation_merger, "MINIMUM_SLOT_FRACTION", 1.0)
    monkeypatch.setattr(admission, "MAXIMUM_BATCH_COUNT", 3)  # The memory budget admits this many full validations.
    assert seconds < 0.7 * measure_acknowledgement_seconds()


@pytest.mark.parametrize("defect", [None, *UPLOAD_DEFECTS])
def test_uploads_share_attempts_and_only_an_invalid_one_is_refused(monkeypatch, defect):
    """The workload checks each upload's outcome and the job's result."""
    run, inputs = Attempt.run, []

    def record_inputs(attempt, **options):
        if isinstance(attempt.plan.task, ValidateTask):
            inputs.append(attempt.plan.task.inputs)
        return run(attempt, **options)

    monkeypatch.setattr(Attempt, "run", record_inputs)
    measure_acknowledgement_seconds(defect)
    merged_names = [name for names in inputs if len(names) > 1 for name in names]
    assert len(set(merged_names)) == len(merged_names) > UPLOAD_COUNT / 2
    if defect:  # The invalid upload was in a merged attempt, whose other uploads then ran alone.
        assert any(all((name,) in inputs for name in names) for names in inputs if len(names) > 1)
    else:
        assert len(inputs) <= UPLOAD_COUNT / 3
