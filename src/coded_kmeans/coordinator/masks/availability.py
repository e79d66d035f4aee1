"""Which objects of masks a group can use, as pure functions of the bitmaps of the workers that store them.

Masks are never repaired. An object is *usable* while a quorum stores it, and *degraded* if more than S / 3 present
members lack it, because those cannot replace paused workers (journal/mask-availability.md).
"""

from collections import defaultdict
from collections.abc import Mapping
from typing import NamedTuple

from coded_kmeans.coding.group import GroupParameters


def count_tolerated_workers(group: GroupParameters) -> int:
    """Return how many present members may lack an object that is not degraded."""
    return group.fault_threshold // 3


class Members(NamedTuple):
    """Bitmaps of the worker indexes of one group. The methods take the bitmap of the workers that store an object."""

    group: GroupParameters
    responsive: int
    present: int
    """Includes those that have been silent for less than CATCH_UP_SECONDS. Under rotating pauses they return."""

    def count_lacking_workers(self, locations: int) -> int:
        return (self.present & ~locations).bit_count()

    def is_usable(self, locations: int) -> bool:
        return (locations & (self.present | self.responsive)).bit_count() >= self.group.quorum

    def is_degraded(self, locations: int) -> bool:
        return self.count_lacking_workers(locations) > count_tolerated_workers(self.group)

    def is_complete(self, locations: int) -> bool:
        """Return whether an open job needs no replacement for the object."""
        return self.is_usable(locations) and not self.is_degraded(locations)

    def tolerates_pauses(self, locations: int, paused_count: int) -> bool:
        """Return False for a degraded object that has no quorum while `paused_count` of its workers are paused."""
        missing_count = self.count_lacking_workers(locations) + paused_count
        return not self.is_degraded(locations) or missing_count <= self.group.fault_threshold

    def is_lost(self, locations: int) -> bool:
        """Return whether the object would be unusable even if every absent member returned with it."""
        return not locations & self.present or self.count_lacking_workers(locations) > self.group.fault_threshold


def select_objects(locations: Mapping[str, int], workers: int, quorum: int, object_count: int) -> list[str]:
    """Return `object_count` names that one quorum of the bitmap `workers` stores.

    Objects on more workers come first, so that a batch tolerates more pauses. The list is empty if none are found.
    """
    names_by_bitmap: defaultdict[int, list[str]] = defaultdict(list)
    for name, bitmap in sorted(locations.items(), key=lambda item: (-item[1].bit_count(), item[0])):
        if (bitmap & workers).bit_count() >= quorum:
            names_by_bitmap[bitmap].append(name)
    # Each bitmap is tried as the first, because a few objects that share no quorum with the others must not block them.
    for first in names_by_bitmap:
        names, common = names_by_bitmap[first][:object_count], first
        for bitmap, other_names in names_by_bitmap.items():
            if len(names) < object_count and bitmap != first and (common & bitmap & workers).bit_count() >= quorum:
                names += other_names[: object_count - len(names)]
                common &= bitmap
        if len(names) == object_count:
            return names
    return []
