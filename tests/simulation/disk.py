"""An in-memory disk with the interface of `ObjectStore`."""

import errno
import os
from collections import Counter
from contextlib import contextmanager

from tests.simulation.scheduler import BlockedCallError

CAPACITY_BYTES = 2**40
DISK_STATES = ("hung", "hung writes", "read-only", "unreadable")


class SimulatedDisk:
    """`on_write` observes the name and the data of each object that becomes durable."""

    is_listing_incomplete = False

    def __init__(self, on_write):
        self.objects = {}
        """The data of each object, or None if its checksum is wrong."""
        self.full_count = 0
        """The number of active faults that fill the disk."""
        self.state_counts = Counter()
        """The number of active faults for each of DISK_STATES, and for "unmounted"."""
        self._on_write = on_write
        self._snapshots = [{}]
        self._unsynced_deletions = {}

    @contextmanager
    def enter_state(self, state):
        self.state_counts[state] += 1
        yield
        self.state_counts[state] -= 1

    def _check_writable(self):
        if error := self.find_directory_error():
            raise OSError(errno.ENODEV, error)
        if self.state_counts["read-only"]:
            raise OSError(errno.EROFS, os.strerror(errno.EROFS))

    def write(self, name, data):
        if self.objects.get(name) is not None:
            return
        self.probe_write(len(data))
        self._snapshots.append(dict(self.objects))
        self.objects[name] = bytes(data)
        self._on_write(name, self.objects[name])

    def probe_write(self, byte_count):
        if self.state_counts["hung writes"]:
            raise BlockedCallError
        self._check_writable()
        if self.full_count:
            raise OSError(errno.ENOSPC, os.strerror(errno.ENOSPC))

    def read(self, name):
        if self.state_counts["unreadable"] or self.find_directory_error():
            return None
        if (data := self.objects.get(name)) is None:
            self.objects.pop(name, None)
            return None
        return memoryview(data)

    def is_missing(self, name):
        return name not in self.objects

    def find_directory_error(self):
        return "Data volume is not mounted" if self.state_counts["unmounted"] else None

    def list_names(self):
        return [] if self.find_directory_error() else sorted(self.objects)

    def delete(self, names):
        self._check_writable()
        self._unsynced_deletions |= {name: self.objects.pop(name) for name in names if name in self.objects}

    def delete_durably(self, names):
        self._check_writable()
        for name in names:
            self.objects.pop(name, None)

    def get_free_bytes(self):
        return 0 if self.full_count else CAPACITY_BYTES

    def wipe(self):
        self.objects, self._unsynced_deletions = {}, {}

    def roll_back(self, random):
        self.objects = dict(random.choice(self._snapshots))

    def damage_objects(self, random):
        self.objects |= {name: None for name in self.objects if random.random() < 0.5}

    def lose_power(self):
        """Writes are durable when they return. Deletions are not."""
        self.objects = self._unsynced_deletions | self.objects
        self._unsynced_deletions = {}
