"""Runs the production processes from a State: a step with a request, or a recovery whose responses are checked."""

import contextlib
import copy
from random import Random
from typing import NamedTuple
from unittest import mock

from coded_kmeans.api.records import is_record_name
from coded_kmeans.client.job_file import JobSpec
from coded_kmeans.coordinator.recovery.snapshot import create_snapshot, restore_snapshot
from coded_kmeans.errors import CodedKMeansError, RefusedError, UnavailableError
from tests.cli.support import INITIAL_CENTERS
from tests.simulation.metadata import MemoryStore
from tests.simulation.recovery import ROWS, RecoveryCluster, start_recovery_cluster
from tests.simulation.search.states import (
    FACTS,
    State,
    ViolationError,
    check_facts,
    is_recovered_key,
    observe_facts,
)

GROUP_SIZE = 4
LEASE_EXPIRY_SECONDS = 7.0
REQUEST_SECONDS = 6.0
CATCH_UP_SECONDS = 0.6
PARTIAL_RECOVERY_SECONDS = 1.5
RECOVERY_SECONDS = 20.0
REQUEST_FACTS = {
    "none": (),
    "upload": ("uploaded",),
    "withdraw": ("withdrawn",),
    "repeat": (),
    "cancel": ("cancelled",),
    "seal": ("sealed", "committed"),
    "delete": ("deleted",),
    "create": ("created",),
    "replace": ("replaced",),
}


class Step(NamedTuple):
    fault: str
    """What precedes the request:

    - "none": the coordinators keep running.
    - "failover": the first coordinator crashes, and the second keeps running.
    - "standby": all processes crash, and only the second coordinator starts, before any lease has expired.
    - "restart": all processes crash and start again.
    - "empty", "rollback" and "restore": as "restart", with no store, the one at `store_index` or a snapshot of that.
    """
    down_workers: tuple[int, ...]
    request: str
    store_index: int = -1
    lost_workers: tuple[int, ...] = ()

    @property
    def keeps_processes(self):
        return self.fault in ("none", "failover")


class Probe(NamedTuple):
    """A recovery from a crash of all processes. `store_index` is None for an empty store."""

    store_index: int | None
    lost_workers: tuple[int, ...]
    down_workers: tuple[int, ...]


class Root(NamedTuple):
    """A cluster with one open job, to which holder "a" has uploaded."""

    config: object
    job_id: str
    empty_store: dict
    state: State


def create_root(group_count):
    with start_recovery_cluster(0, GROUP_SIZE, int(group_count == 1), 2, group_count) as cluster:
        job_id = cluster.create_job()
        cluster.advance_time(5)
        disks = tuple(dict(disk.objects) for disk in cluster.disks)
        state = State(cluster.scheduler.now, (cluster.save_store(),), disks, dict.fromkeys(FACTS, False))
        return Root(cluster.config, job_id, cluster.empty_store, state)


class SearchCluster(RecoveryCluster):
    """Calls `on_state` whenever a record, a recovered key or a fact has changed."""

    def __init__(self, root, state, seed, on_state):
        config = root.config
        spare_count = len(config.worker_addresses) - config.group_count * GROUP_SIZE
        super().__init__(seed, GROUP_SIZE, spare_count, 2, config.group_count, 1)
        self._job_id, self._on_state = root.job_id, on_state
        self.facts, self._request, self._is_changed = state.facts, "none", False
        self._earlier_stores, self._lost_workers = state.stores[:-1], state.lost_workers
        self.scheduler.now = state.time
        self.load_store(state.stores[-1])
        self.database._lease_ids = iter(range(round(state.time * 1000), 2**62))
        for disk, objects in zip(self.disks, state.disks, strict=True):
            disk.objects, disk.delete = dict(objects), self._wrap_deletion(disk.delete)

    def _wait_for_start(self):
        """The processes must find the state on their disks."""

    def _wrap_deletion(self, delete):
        def delete_objects(names):
            self._is_changed |= any(map(is_record_name, names))
            delete(names)

        return delete_objects

    def _observe_frame(self, *frame):
        pass

    def _observe_write(self, worker_index, name, data):
        self._is_changed |= is_record_name(name)

    def _observe_transaction(self, writes):
        keys = set(filter(is_recovered_key, writes))
        self._is_changed |= bool(keys)
        if self._request == "repeat" and any("/staging/" in key for key in writes):
            # The upload is stored again, which undoes a withdrawal at any later time.
            self.facts = {name: value for name, value in self.facts.items() if name != "withdrawn"}
        if keys - {"generation"}:
            self._update_facts({name: self.facts.get(name) or None for name in REQUEST_FACTS[self._request]})

    def _update_facts(self, values):
        self.facts, self._is_changed = {name: values.get(name, each) for name, each in self.facts.items()}, True

    def capture_state(self):
        stores, disks = (*self._earlier_stores, self.save_store()), tuple(dict(each.objects) for each in self.disks)
        return State(self.scheduler.now, stores, disks, self.facts, self._lost_workers)

    def _run_for(self, seconds, condition=lambda: False):
        def is_finished():
            if self._is_changed and self._on_state:
                self._is_changed = False
                self._on_state(self.capture_state())
            return condition() or self.scheduler.now > deadline

        deadline = self.scheduler.now + seconds
        self.scheduler.run_until(is_finished)
        if self.scheduler.violations:
            raise ViolationError(self.scheduler.violations[0])

    def _call_for(self, seconds, name, method, /, *arguments, **options):
        """Raise UnavailableError if the call has no result after `seconds`."""
        self._run_for(1, lambda: name in self.clients)
        task = self.start_call(name, method, *arguments, **options)
        self._run_for(seconds, task.done)
        if not task.done():
            task.cancel()
            raise UnavailableError(f"{method} had no result after {seconds:g} s")
        return task.result()

    def _set_running(self, machines, down_indexes):
        for index, machine in enumerate(machines):
            if machine.is_up and index in down_indexes:
                machine.kill()
            elif not machine.is_up and index not in down_indexes:
                machine.start()

    def _run_without_processes(self, coroutine):
        task = self.client_machines["admin"].loop.create_task(coroutine)
        self.scheduler.call_later(0, lambda: None)  # The scheduler needs an event.
        self.scheduler.run_until(task.done)
        return task.result()

    def _restore_snapshot(self, saved):
        current, store = self.save_store(), MemoryStore(self.database)
        self.load_store(saved)
        try:
            snapshot = self._run_without_processes(create_snapshot(store, self.config.cluster_id))
        finally:
            self.load_store(current)
        self._run_without_processes(restore_snapshot(store, self.config.cluster_id, snapshot))

    def _apply_fault(self, step):
        self._earlier_stores = stores = (*self._earlier_stores, copy.copy(self.save_store()))
        if not step.keeps_processes:
            self._set_running(self.coordinators, (0, 1))
            self._set_running(self.workers, range(len(self.workers)))
            self.scheduler.now += 0 if step.fault == "standby" else LEASE_EXPIRY_SECONDS
        for index in step.lost_workers:
            self.disks[index].wipe()
        self._lost_workers += step.lost_workers
        if step.fault == "restore":
            with contextlib.suppress(RefusedError):  # A backup needs a reconciled store.
                self._restore_snapshot(stores[step.store_index])
        elif step.fault in ("empty", "rollback"):
            self.load_store(self.empty_store if step.fault == "empty" else stores[step.store_index])
        self._set_running(self.coordinators, (0,) if step.fault in ("failover", "standby") else ())
        self._set_running(self.workers, step.down_workers)

    def _send_request(self, step):
        job_id, bounds = self._job_id, {"lower_bounds": 0, "upper_bounds": 255, "precision_bits": 8}
        match step.request:
            case "upload" | "repeat":
                holder = "b" if step.request == "upload" else "a"
                self._call_for(REQUEST_SECONDS, holder, "upload", job_id, ROWS[holder], name="rows")
            case "withdraw":
                self._call_for(REQUEST_SECONDS, "a", "withdraw_upload", job_id, "rows")
            case "create":
                job = JobSpec.create(iteration_count=1, initial_centers=INITIAL_CENTERS, **bounds)
                self._call_for(REQUEST_SECONDS, "admin", "create_job", job)
            case "replace":
                self._call_for(REQUEST_SECONDS, "admin", "replace_worker", (*step.down_workers, 0)[0])
            case "cancel" | "seal" | "delete":
                self._call_for(REQUEST_SECONDS, "admin", f"{step.request}_job", job_id)

    def _read_facts(self, seconds):
        observed = observe_facts(self._call_for(seconds, "admin", "list_jobs"), self._job_id)
        check_facts(self.facts, observed)
        self._update_facts({name: True for name, value in observed.items() if value})  # Others may still take effect.
        if self.facts["replaced"] and self.config.group_count * GROUP_SIZE not in self.read_groups()[0]:
            raise ViolationError("a confirmed replacement is undone")
        return observed

    def run_step(self, step):
        self._apply_fault(step)
        self._request, is_confirmed = step.request, False
        with contextlib.suppress(CodedKMeansError):
            self._send_request(step)
            self._update_facts(dict.fromkeys(REQUEST_FACTS[step.request][:1], True))
            if is_confirmed := step.request in ("upload", "withdraw", "repeat", "cancel", "seal"):
                self._update_facts({"deleted": False} | ({"withdrawn": False} if step.request == "repeat" else {}))
            if step.request == "seal":
                self._update_facts({"committed": self.facts["committed"] or None})
                self._call_for(REQUEST_SECONDS, "admin", "wait_for_job", self._job_id)
        with contextlib.suppress(UnavailableError):
            observed = self._read_facts(REQUEST_SECONDS)
            if is_confirmed:  # An unconfirmed change undoes no later one.
                self._update_facts({name: observed[name] for name in ("withdrawn", "cancelled", "sealed")})
        self._run_for(CATCH_UP_SECONDS)

    def run_probe(self, probe, must_respond):
        """Check the first response. Unless `must_respond`, it may need the workers that are down."""
        fault = "empty" if probe.store_index is None else "rollback"
        self._apply_fault(Step(fault, probe.down_workers, "none", probe.store_index, probe.lost_workers))
        for machine in (self.coordinators[1], *(self.client_machines[holder] for holder in ROWS)):
            machine.kill()
        if not must_respond:
            with contextlib.suppress(UnavailableError):
                self._read_facts(PARTIAL_RECOVERY_SECONDS)
                return
            self._set_running(self.workers, ())
        try:
            self._read_facts(RECOVERY_SECONDS)
        except UnavailableError as error:
            raise ViolationError(f"the cluster does not recover: {error}") from None

    def _list_entries(self):
        entries = self._call_for(RECOVERY_SECONDS, "admin", "list_audit_entries")
        return {(each.time, each.details.get("action", each.action)): each for each in entries}

    def check_audit_log(self):
        """With every worker up, a deletion must neither confirm an undone entry nor change a confirmed one."""
        self._apply_fault(Step("restart", (), "none"))
        self._read_facts(RECOVERY_SECONDS)
        earlier_entries = self._list_entries()
        with contextlib.suppress(CodedKMeansError):
            self._call_for(REQUEST_SECONDS, "admin", "delete_job", self._job_id)
        entries = self._list_entries()
        for key, earlier in earlier_entries.items():
            if "outcome" not in earlier.details and entries.get(key) != earlier:
                raise ViolationError(f"audit entry {earlier} became {entries.get(key)}")


@contextlib.contextmanager
def start_search_cluster(root, state, seed, on_state=None):
    read_random_bytes = Random(f"bytes {seed} {state.time}").randbytes
    with mock.patch("os.urandom", read_random_bytes), mock.patch("secrets.token_bytes", read_random_bytes):
        cluster = SearchCluster(root, state, seed, on_state)
        try:
            yield cluster
        finally:
            for machine in cluster.machines:
                machine.kill()
