"""The durable state of a simulated cluster, and what the responses so far imply about it."""

import functools
from collections import Counter
from dataclasses import dataclass
from typing import NamedTuple

from coded_kmeans.api.objects import parse_object_name
from coded_kmeans.api.record_versions import compute_copy_digest
from coded_kmeans.api.records import decode_record, is_record_name
from coded_kmeans.coordinator.state.catalog import (
    GENERATION_KEY,
    JOB_PREFIX,
    PLACEMENT_KEY,
    TOMBSTONE_PREFIX,
    Generation,
    Placement,
)

FACTS = ("uploaded", "withdrawn", "cancelled", "sealed", "committed", "deleted", "created", "replaced")


class ViolationError(AssertionError):
    pass


def is_recovered_key(key):
    """Return whether the workers keep a copy of the store's `key`."""
    is_job_key = key.startswith((JOB_PREFIX, TOMBSTONE_PREFIX)) or "/manifest/" in key or "/commit/" in key
    return is_job_key or key in (GENERATION_KEY, PLACEMENT_KEY)


class _GenerationHeader(NamedTuple):
    number: int
    ids: tuple[str, str]
    is_fence: bool
    unverified_workers: tuple[int, ...]


@functools.lru_cache(2**12)
def _decode_generation(data):
    each = decode_record(data, Generation)
    ids = each.generation_id, each.fence_id
    return _GenerationHeader(each.number, ids, bool(each.fence_count), each.unverified_workers)


@functools.lru_cache(2**12)
def _identify_record(name, data):
    """Return the record's kind, and its version."""
    _, kind, suffix = parse_object_name(name)
    return kind + (suffix if kind in ("job", "commit") else ""), name, compute_copy_digest(name, data)


def _list_entries(store):
    entries = store["entries"].items()
    return {(key, each.value) for key, each in entries if is_recovered_key(key) and key != GENERATION_KEY}


@dataclass(frozen=True)
class State:
    """What remains if every process crashes."""

    time: float
    stores: tuple[dict, ...]
    """The store at the start of each step, and finally the current one."""
    disks: tuple[dict, ...]
    facts: dict
    """For each of FACTS, True or False if every later response must agree, and otherwise None."""
    lost_workers: tuple[int, ...] = ()

    @functools.cached_property
    def records(self):
        """By worker, its records other than generations and ballots."""
        objects = ([each for each in disk.items() if is_record_name(each[0])] for disk in self.disks)
        records = ({_identify_record(*each) for each in held} for held in objects)
        return [{each for each in held if each[0] not in ("generation", "ballot")} for held in records]

    @functools.cached_property
    def generations(self):
        """By worker, its latest generation."""
        prefix = "cluster/generation-"
        copies = ([data for name, data in disk.items() if name.startswith(prefix)] for disk in self.disks)
        return [max(map(_decode_generation, each), default=_GenerationHeader(0, (), False, ())) for each in copies]

    def read_placement(self, config):
        entry = self.stores[-1]["entries"].get(PLACEMENT_KEY)
        return decode_record(entry.value, Placement) if entry else Placement.create_initial(config)

    def describe_differences(self, config, store, workers):
        """Return how `store` and each of `workers` differ from the others, without ids and absolute numbers."""
        latest = max(self.generations[index] for index in workers)
        entry = store["entries"].get(GENERATION_KEY)
        stored = _decode_generation(entry.value) if entry else None
        members = sum(self.read_placement(config).groups, ())
        common_records = set.intersection(*(self.records[index] for index in workers if index in members))

        def describe_generation(generation):
            return max(-2, min(generation.number - latest.number, 2)), generation.ids == latest.ids

        descriptions = {
            index: (
                (index // config.group_size, index in members),
                describe_generation(self.generations[index]),
                (index in latest.unverified_workers, bool(stored) and index in stored.unverified_workers),
                tuple(sorted(each[0] for each in self.records[index] - common_records)),
            )
            for index in workers
        }
        changed_keys = {key.partition("/")[0] for key, _ in _list_entries(store) ^ _list_entries(self.stores[-1])}
        store_description = stored and (describe_generation(stored), tuple(sorted(changed_keys)))
        return (latest.is_fence, store_description), descriptions

    def compute_key(self, config, store, workers):
        """Return a value that is equal for states with the same differences, up to a permutation of the workers."""
        summary, descriptions = self.describe_differences(config, store, workers)
        return summary, tuple(sorted(descriptions.values()))

    def has_single_copy(self):
        """Return whether only one worker holds the latest generation or one of the other records."""
        counts = Counter(each for records in self.records for each in records)
        return 1 in counts.values() or self.generations.count(max(self.generations)) == 1


def observe_facts(statuses, job_id):
    """Return the facts that a list of the jobs shows."""
    facts = {"created": any(each.job_id != job_id for each in statuses), "deleted": True}
    for status in (each for each in statuses if each.job_id == job_id):
        holders = {each.holder for each in status.uploads}
        facts |= {"deleted": False, "uploaded": "b" in holders, "withdrawn": "a" not in holders}
        facts |= {"cancelled": status.state == "cancelled", "sealed": status.sealed_at is not None}
        facts |= {"committed": status.committed_iteration > 0}
    return facts


def check_facts(facts, observed):
    for name, value in observed.items():
        if facts.get(name) not in (None, value):
            raise ViolationError(f"{name} is {value}, although earlier responses imply {facts[name]}")
