"""Seeded histories in which the store loses writes while coordinators and workers fail.

Each request must leave one of the outcomes that its response allows: a confirmed change is never undone.
"""

import contextlib
from random import Random

import pytest

from coded_kmeans.errors import InvalidInputError, RefusedError, UnavailableError
from tests.simulation.recovery import ROWS, start_recovery_cluster

STEP_COUNT = 10


class History:
    cutoff_delays_seconds = (15, 40, 1000)
    actions = ("upload",) * 4 + ("withdraw",) * 2 + ("extend", "seal", "cancel", "cancel")

    def __init__(self, cluster, random):
        self._cluster, self._random = cluster, random
        self._cutoff = cluster.get_datetime(random.choice(self.cutoff_delays_seconds))
        self._job_id = cluster.create_job(iteration_count=2, cutoff=self._cutoff)
        self._snapshots = [cluster.empty_store]
        self._is_included = {"a": True, "b": False, "c": False}
        """By holder. None after a request whose outcome is unknown."""
        self._is_cancelled, self._is_closed, self._iteration = False, False, 0
        self._lossy_index = random.randrange(cluster.config.group_size)

    @contextlib.contextmanager
    def _pause_machine(self, machine):
        (loop := machine.loop).pause()
        yield
        loop.resume()

    @contextlib.contextmanager
    def _wipe_worker(self):
        with self._cluster.stop_machines([self._cluster.workers[self._lossy_index]]):
            self._cluster.disks[self._lossy_index].wipe()
        yield

    def _choose_fault(self):
        cluster, random = self._cluster, self._random
        coordinator = random.choice(cluster.coordinators)
        workers = random.sample(cluster.workers, random.choice([1, 1, 1, 2, 5, 6]))
        faults = [
            lambda: cluster.stop_machines(workers),
            lambda: cluster.stop_machines([coordinator]),
            lambda: cluster.block_links(workers, [coordinator]),
            lambda: cluster.block_links([coordinator], workers),
            lambda: self._pause_machine(coordinator),
            lambda: self._pause_machine(workers[0]),
            self._wipe_worker,
            cluster.stop_store,
        ]
        return random.choice(faults)()

    def _lose_writes(self):
        self._cluster.load_store(self._random.choice(self._snapshots))

    def _call(self, name, method, /, *arguments, **options):
        return self._classify_outcome(lambda: self._cluster.call(name, method, self._job_id, *arguments, **options))

    def _classify_outcome(self, get_result):
        """Return True for a confirmation, False for a refusal and None for an unknown outcome."""
        try:
            get_result()
        except UnavailableError:
            return None
        except (InvalidInputError, RefusedError) as error:
            assert f"job {self._job_id} does not exist" not in str(error)
            return False
        return True

    def _change_job(self):
        holder = self._random.choice("bc")
        match self._random.choice(self.actions):
            case "upload":
                if (outcome := self._call(holder, "upload", ROWS[holder], name="rows")) is not False:
                    self._is_included[holder] = outcome or self._is_included[holder] or None
            case "withdraw":
                outcome = self._call(holder, "withdraw_upload", "rows")
                if outcome or (outcome is None and self._is_included[holder]):
                    self._is_included[holder] = False if outcome else None
            case "extend":
                if self._call("admin", "extend_job", cutoff=(cutoff := self._cluster.get_datetime(40))):
                    self._cutoff = cutoff
            case "seal":
                self._is_closed |= bool(self._call("admin", "seal_job"))
            case "cancel" if self._is_closed and self._is_cancelled:
                self._is_cancelled = False if self._call("admin", "retry_job") else None
            case "cancel" if self._is_closed:
                self._is_cancelled = self._call("admin", "cancel_job") or None

    def _check_status(self):
        status = self._cluster.get_status(self._job_id)
        holders = {each.holder for each in status.uploads}
        assert all(expected in (None, name in holders) for name, expected in self._is_included.items()), status
        assert self._is_cancelled in (None, status.state == "cancelled"), status
        assert status.cutoff >= self._cutoff.timestamp() and status.committed_iteration >= self._iteration, status
        assert status.state != "failed" and not (self._is_closed and status.state == "open"), status
        self._iteration = status.committed_iteration
        self._is_closed |= status.state not in ("open", "paused") or status.sealed_at is not None
        if status.sealed_at:
            self._is_included = {name: name in holders for name in ROWS}
        return sorted(holders)

    def run_step(self):
        cluster, random = self._cluster, self._random
        with contextlib.ExitStack() as stack:
            for _ in range(random.randrange(3)):
                stack.enter_context(self._choose_fault())
            cluster.scheduler.call_later(random.uniform(0, 0.5), lambda: self._snapshots.append(cluster.save_store()))
            if random.random() < 0.6:
                cluster.scheduler.call_later(random.uniform(0, random.choice([0.05, 1, 10])), self._lose_writes)
            self._change_job()
            with contextlib.suppress(UnavailableError):
                self._check_status()

    def finish_job(self):
        cluster = self._cluster
        cluster.advance_time(25)
        self._check_status()
        if self._is_closed:
            assert self._call("admin", "retry_job")
        assert self._call("admin", "seal_job")
        self._is_cancelled = False
        cluster.call("admin", "wait_for_job", self._job_id)
        cluster.assert_result(self._job_id, self._check_status())


def run_history(seed):
    with start_recovery_cluster(seed, coordinator_count=2) as cluster:
        history = History(cluster, Random(f"history {seed}"))
        for _ in range(STEP_COUNT):
            history.run_step()
        history.finish_job()


@pytest.mark.parametrize("seed", range(24))
def test_history_with_lost_metadata_keeps_every_confirmed_change(seed):
    run_history(seed)
