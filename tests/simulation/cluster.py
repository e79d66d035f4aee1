"""The production workers and coordinators on simulated machines."""

import functools
import hashlib
import traceback
from collections import defaultdict

from coded_kmeans.api.records import decode_record
from coded_kmeans.coordinator.service import Coordinator
from coded_kmeans.coordinator.state.catalog import PLACEMENT_KEY, Placement
from coded_kmeans.net.interface import Identity
from coded_kmeans.worker.service import EngineOptions, Worker
from tests.simulation.disk import SimulatedDisk
from tests.simulation.engines import SimulatedEngineProcess
from tests.simulation.invariants import StorageMonitor, read_manifests
from tests.simulation.metadata import MemoryDatabase, SimulatedStore
from tests.simulation.network import Fabric, SimulatedNetwork, format_host
from tests.simulation.scheduler import ProcessLoop

EPOCH_SECONDS = 1_800_000_000.0
RETENTION_SECONDS = 100 * 86400

_REQUEST_PHASES = {
    b"CreateJob": "create",
    b"StoreShare": "upload",
    b"CommitUpload": "upload",
    b"WithdrawUpload": "withdrawal",
    b"seal": "seal",
    b"delete": "delete",
    b"LocateResult": "download",
    b"ReadLabels": "download",
}


class Machine:
    """Runs `run_process(machine, network)` as one process at a time. Faults that overlap keep it down together."""

    def __init__(self, cluster, identity, run_process):
        self.identity, self.host = identity, format_host(identity)
        self.loop = self.task = self.service = None
        self.engines, self.can_start_engines = {}, True
        """The latest process of each engine index."""
        self.clock_skew_seconds = 0.0
        self._cluster, self._run_process = cluster, run_process
        self._down_count = 1

    @property
    def is_up(self):
        return self._down_count == 0

    def start(self):
        self._down_count -= 1
        if self.is_up:
            self.loop = ProcessLoop(self._cluster.scheduler, self.host)
            self.task = self.loop.create_task(self._report_errors())

    def kill(self, is_power_loss=False):
        if self.is_up:
            for engine in self.engines.values():
                self._cluster.fabric.disconnect_process(engine.loop, is_power_loss)
                engine.send_kill_signal()
            self.engines = {}
            self._cluster.fabric.disconnect_process(self.loop, is_power_loss)
            self.loop.kill()
        self._down_count += 1

    def get_wall_time(self):
        return EPOCH_SECONDS + self._cluster.scheduler.now + self.clock_skew_seconds

    async def _report_errors(self):
        loop = self.loop
        try:
            await self._run_process(self, SimulatedNetwork(self._cluster.fabric, loop, self.identity))
        except Exception as error:
            while isinstance(error, ExceptionGroup):
                error = error.exceptions[0]
            if not loop.is_killed:
                details = "".join(traceback.format_exception(error, limit=-3))
                self._cluster.scheduler.report_violation(f"{self.host} exited:\n{details}")


class SimulatedCluster:
    def __init__(self, scheduler, scenario, is_verbose):
        self.scheduler, self.config = scheduler, scenario.cluster
        self.trace_hash = hashlib.sha256()
        """Covers the time and the content of every frame, transaction, disk write and log record."""
        self.on_phase = lambda phase: None
        self.on_transaction = lambda writes: None
        self.metadata_failure_count = 0
        """The number of active faults that make metadata requests fail with an unknown outcome."""
        self.previous_manifests = defaultdict(list)
        """By job id, the manifests before each change to them."""
        self.revoked_workers = set()
        """The indexes of the workers whose revocation has been acknowledged."""
        self.corrupted_workers = set()
        """The indexes of the workers in whose messages, arrays or stored shares a fault has flipped a bit."""
        self.miscomputing_workers = set()
        """Those of them with a flip in an array. It can follow the result check, so only reading back reveals it."""
        self.hung_hosts = set()
        """The workers whose disks have ever hung."""
        self.engine_fault_hosts = set()
        """The workers of which a fault has ended an engine process."""
        self._is_verbose, self._engine_counts = is_verbose, scenario.engine_counts
        self.local_fabric = Fabric(scheduler, 1e-4, scenario.socket_buffer_bytes, lambda *frame: None)
        self.fabric = Fabric(scheduler, scenario.latency_seconds, scenario.socket_buffer_bytes, self._observe_frame)
        self.database = MemoryDatabase(lambda: scheduler.now, self._observe_transaction)
        self.monitor = StorageMonitor(self)
        worker_indexes = range(len(self.config.worker_addresses))
        self.disks = [SimulatedDisk(functools.partial(self._observe_write, index)) for index in worker_indexes]
        self.machines = []
        self.workers = [self.add_machine("worker", str(index), self._run_worker) for index in worker_indexes]
        self.coordinators = [
            self.add_machine("coordinator", str(index), self._run_coordinator)
            for index in range(len(self.config.coordinator_addresses))
        ]

    def add_machine(self, role, name, run_process):
        self.machines.append(Machine(self, Identity(role, name), run_process))
        self.machines[-1].start()
        return self.machines[-1]

    def read_record(self, key, record_type):
        entry = self.database.entries.get(key)
        return decode_record(entry.value, record_type) if entry else None

    def read_records(self, prefix, record_type):
        return [decode_record(entry.value, record_type) for entry in self.database.get_range(prefix)]

    def read_groups(self):
        return (self.read_record(PLACEMENT_KEY, Placement) or Placement.create_initial(self.config)).groups

    def log_event(self, message):
        line = f"{self.scheduler.now:9.3f} {message}"
        self.trace_hash.update(line.encode())
        if self._is_verbose:
            print(line)

    async def _run_worker(self, machine, network):
        index = int(machine.identity.name)
        network.loop.is_disk_hung = lambda: self.disks[index].state_counts["hung"]
        engine_count = self._engine_counts[index % len(self._engine_counts)]
        engines = EngineOptions(engine_count, functools.partial(SimulatedEngineProcess, self, machine))
        machine.service = Worker(self.config, index, network, self.disks[index], machine.get_wall_time, engines=engines)
        await machine.service.serve(self.config.worker_addresses[index])

    async def _run_coordinator(self, machine, network):
        index = int(machine.identity.name)
        store = SimulatedStore(self.database, self.fabric, network.loop, self._get_metadata_failure_probability)
        machine.service = Coordinator(self.config, index, network, store, RETENTION_SECONDS, machine.get_wall_time)
        await machine.service.serve(self.config.coordinator_addresses[index])

    def _get_metadata_failure_probability(self, is_transaction):
        return (0.6 if is_transaction else 0.02) if self.metadata_failure_count else 0.0

    def _observe_frame(self, sender, receiver, header, payload):
        self.trace_hash.update(b"%f%b%b" % (self.scheduler.now, header, payload))
        if sender.role in ("holder", "admin"):
            for marker, phase in _REQUEST_PHASES.items():
                if marker in header:
                    self.on_phase(phase)

    def _observe_transaction(self, writes):
        self.trace_hash.update(repr(writes).encode())
        self.log_event(f"transaction {[key for key in writes if key != 'version']}")
        self.monitor.check_transaction(writes)
        self.on_transaction(writes)
        for key in writes:
            if "/manifest/" in key:
                job_id = key.split("/")[1]
                self.previous_manifests[job_id].append(read_manifests(self, job_id))
                self.on_phase("acknowledgement")
            elif "/commit/" in key or ("/assign/" in key and "/result/000000/" not in key):
                self.on_phase("commit")

    def _observe_write(self, worker_index, name, data):
        self.trace_hash.update(name.encode() + data)
        self.monitor.check_write(worker_index, name, data)
