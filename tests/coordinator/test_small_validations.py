"""Many small uploads at once, in the simulation. Their validations wait for hops, not for bandwidth."""

from dataclasses import replace

import numpy as np

from coded_kmeans.api.config import ClusterConfig
from coded_kmeans.coordinator.maintenance import validation
from tests.simulation.network import SimulatedConnection
from tests.simulation.runner import run_scenario
from tests.simulation.scenario import Upload, draw_scenario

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


def measure_acknowledgement_seconds():
    """Return the virtual time from the first staging to the last manifest. One upload's first version is invalid."""
    generator, times = np.random.default_rng(0), []
    uploads = [Upload("abc"[index % 3], str(index), 0.0, generator.random((1, 1))) for index in range(UPLOAD_COUNT)]
    scenario = replace(
        draw_scenario(0),
        cluster=CLUSTER,
        latency_seconds=0.001,
        batch_block_limit=32,
        iteration_count=1,
        initial_centers=generator.random((2, 1)),
        uploads=(replace(uploads[0], defect="range"), *uploads[1:]),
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
    seconds = measure_acknowledgement_seconds()
    monkeypatch.setattr(validation, "MINIMUM_SLOT_FRACTION", 1.0)
    assert seconds < 0.7 * measure_acknowledgement_seconds()
