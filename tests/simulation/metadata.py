"""An in-memory `MetadataStore`, and a client of it that has latency, outages and unknown outcomes."""

import asyncio
import itertools

from coded_kmeans.errors import UnavailableError
from coded_kmeans.metadata.interface import Entry
from coded_kmeans.metadata.keys import check_transaction
from tests.simulation.scheduler import complete_future

HOST = "metadata-0"
REQUEST_TIMEOUT_SECONDS = 10.0


class MemoryDatabase:
    """`on_transaction` observes the writes of each transaction before they are applied."""

    def __init__(self, get_time, on_transaction=lambda writes: None):
        self.entries = {}
        self._get_time, self._on_transaction = get_time, on_transaction
        self._revision = 1
        self._lease_ids = itertools.count(1)
        self._leases = {}
        """The TTL and the expiry time of each lease."""
        self._key_leases = {}

    def expire_leases(self):
        for lease in [lease for lease, (_, expiry_time) in self._leases.items() if expiry_time <= self._get_time()]:
            self.revoke_lease(lease)

    def get_range(self, prefix, start="", limit=None, end=""):
        keys = sorted(key for key in self.entries if key.startswith(prefix) and key >= start and (not end or key < end))
        return [self.entries[key] for key in keys[:limit]]

    def get_ranges(self, ranges):
        return [self.get_range(prefix, start, None, end) for prefix, start, end in ranges]

    def transact(self, conditions, writes, lease):
        if lease is not None and lease not in self._leases:
            return None
        for key, expected_revision in conditions.items():
            if (self.entries[key].revision if key in self.entries else 0) != expected_revision:
                return None
        self._on_transaction(writes)
        self._revision += bool(writes)
        for key, value in writes.items():
            self.entries.pop(key, None)
            self._key_leases.pop(key, None)
            if value is not None:
                self.entries[key] = Entry(key, value, self._revision)
                self._key_leases[key] = lease
        return self._revision

    def grant_lease(self, ttl_seconds):
        lease = next(self._lease_ids)
        self._leases[lease] = ttl_seconds, self._get_time() + ttl_seconds
        return lease

    def renew_lease(self, lease):
        if lease in self._leases:
            ttl_seconds, _ = self._leases[lease]
            self._leases[lease] = ttl_seconds, self._get_time() + ttl_seconds
        return lease in self._leases

    def revoke_lease(self, lease):
        self._leases.pop(lease, None)
        for key in [key for key, key_lease in self._key_leases.items() if key_lease == lease]:
            del self.entries[key], self._key_leases[key]


class MemoryStore:
    """Implements `MetadataStore` on any event loop."""

    def __init__(self, database):
        self._database = database
        self._is_closed = False

    async def get(self, key):
        return await self._execute(self._database.entries.get, key)

    async def get_range(self, prefix, start="", limit=None, end=""):
        return await self._execute(self._database.get_range, prefix, start, limit, end)

    async def get_ranges(self, ranges):
        return await self._execute(self._database.get_ranges, list(ranges))

    async def transact(self, conditions, writes, lease=None):
        check_transaction(conditions, writes)
        return await self._execute(self._database.transact, dict(conditions), dict(writes), lease)

    async def grant_lease(self, ttl_seconds):
        return await self._execute(self._database.grant_lease, ttl_seconds)

    async def renew_lease(self, lease):
        return await self._execute(self._database.renew_lease, lease)

    async def revoke_lease(self, lease):
        await self._execute(self._database.revoke_lease, lease)

    async def close(self):
        self._is_closed = True

    def _apply_operation(self, operation, arguments):
        self._database.expire_leases()
        return operation(*arguments)

    async def _execute(self, operation, *arguments):
        await asyncio.sleep(0)
        if self._is_closed:
            raise UnavailableError("the metadata store is closed")
        return self._apply_operation(operation, arguments)


class SimulatedStore(MemoryStore):
    """A request that has been sent may take effect after its caller has failed, timed out or been killed."""

    def __init__(self, database, fabric, loop, get_failure_probability):
        super().__init__(database)
        self._fabric, self._loop, self._get_failure_probability = fabric, loop, get_failure_probability

    def _execute(self, operation, *arguments):
        future = self._loop.create_future()
        if not self._loop.is_killed:
            self._fabric.scheduler.call_later(self._draw_latency(), self._serve_request, future, operation, arguments)
        return future

    def _draw_latency(self):
        return min(self._fabric.draw_latency(), 0.02)

    def _serve_request(self, future, operation, arguments):
        fabric, random = self._fabric, self._fabric.random
        if fabric.is_blocked(self._loop.name, HOST):
            self._fail_request(future, random.choice([0.1, 1.0, REQUEST_TIMEOUT_SECONDS]))
        elif fabric.is_blocked(HOST, self._loop.name):
            self._apply_operation(operation, arguments)
            self._fail_request(future, random.choice([1.0, REQUEST_TIMEOUT_SECONDS]))
        elif random.random() < self._get_failure_probability(operation == self._database.transact):
            if (delay := random.choice([None, 0.0, 0.0, random.uniform(0, 5)])) is not None:
                fabric.scheduler.call_later(delay, self._apply_operation, operation, arguments)
            self._fail_request(future, random.uniform(0, 0.5))
        else:
            result = self._apply_operation(operation, arguments)
            self._loop.call_later(self._draw_latency(), complete_future, future, future.set_result, result)

    def _fail_request(self, future, delay):
        error = UnavailableError("the metadata store did not answer")
        self._loop.call_later(delay, complete_future, future, future.set_exception, error)
