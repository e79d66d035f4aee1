"""What the records of release 0.4.0 and earlier imply about the configuration, which those releases did not store."""

import itertools
import logging
import math
from collections.abc import Container, Iterable, Iterator, Sequence
from dataclasses import dataclass, field

import msgspec

from coded_kmeans.api.configuration import RESTORE_HINT, Configuration, ConfigurationError
from coded_kmeans.api.messages import Groups
from coded_kmeans.api.records import JobRecord, Manifest, decode_record
from coded_kmeans.api.segments import iterate_segment_prefixes
from coded_kmeans.coding.group import POINT_COUNT, GroupParameters
from coded_kmeans.lloyd.layout import ShareLayout

MAXIMUM_CANDIDATE_COUNT = 3
"""In one error message."""

logger = logging.getLogger(__name__)


class _Placement(msgspec.Struct, frozen=True):
    """Some fields of a coordinator's `Placement`."""

    groups: Groups
    spare_workers: tuple[int, ...]


class _Generation(msgspec.Struct, frozen=True):
    """Some fields of a coordinator's `Generation`."""

    spare_count: int | None = None


@dataclass
class ConfigurationEvidence:
    """Constraints on the configuration under which the added records were written."""

    _slot_counts: set[tuple[int, frozenset[int]]] = field(default_factory=set)
    """For each job, its `surplus_count` and the slot counts that give its segment size and object names."""
    _group_counts: set[int] = field(default_factory=set)
    _group_sizes: set[int] = field(default_factory=set)
    _minimum_worker_count: int = 0
    _spare_count: int | None = None
    """The greatest of any fence. It is the initial one, unless a replacement came first."""
    _groups_by_object: dict[str, set[int]] = field(default_factory=dict)
    """The indexes of the groups that store shares under each object name."""

    @property
    def has_jobs(self) -> bool:
        return bool(self._slot_counts)

    def add_objects(self, objects: Iterable[tuple[int, str]]) -> None:
        """Add pairs of a group index and the name of an object of that group."""
        for group_index, name in objects:
            self._groups_by_object.setdefault(name, set()).add(group_index)

    def add_job(self, job: JobRecord, manifests: Sequence[Manifest]) -> None:
        self._group_counts.update(filter(None, map(len, (job.initial_centers, job.batch_sizes))))
        self.add_objects(enumerate(job.initial_centers))
        self.add_objects((each.group_index, each.object_name) for manifest in manifests for each in manifest.segments)
        groups = [GroupParameters(2 * slot_count + 1, 1, 0) for slot_count in range(1, POINT_COUNT // 2)]
        groups = [group for group in groups if job.segment_row_count % group.block_row_count == 0]
        if manifest := max(manifests, key=lambda each: each.row_count, default=None):
            # No group matches the names of release 0.1.0, which have another key.
            groups = [group for group in groups if _has_segment_name(job, manifest, group)] or groups
        self._slot_counts.add((job.surplus_count, frozenset(group.slot_count for group in groups)))

    def add_placement(self, record: bytes | memoryview) -> None:
        placement = decode_record(record, _Placement)
        self._group_counts.add(len(placement.groups))
        self._group_sizes.update(map(len, placement.groups))
        highest_index = max(itertools.chain(placement.spare_workers, *placement.groups))
        self._minimum_worker_count = max(self._minimum_worker_count, highest_index + 1)

    def add_generation(self, record: bytes | memoryview) -> None:
        if (spare_count := decode_record(record, _Generation).spare_count) is not None:
            self._spare_count = max(self._spare_count or 0, spare_count)

    def check_configuration(self, configuration: Configuration, source: str, record_source: str) -> None:
        """Raise ConfigurationError if the records contradict `configuration`, and name the nearest ones that fit.

        If none fits, an earlier release has run under several. Its latest jobs need `configuration`, so that passes.
        """
        candidates: list[Configuration] = []
        for change_count in range(4):
            candidates += self._iterate_candidates(configuration, change_count)
            least_count = min((_count_changes(configuration, each) for each in candidates), default=math.inf)
            if least_count <= change_count:  # Every later candidate has more changes.
                break
        if nearest := [each for each in candidates if _count_changes(configuration, each) == least_count]:
            configuration.check_stored(source, nearest[:MAXIMUM_CANDIDATE_COUNT], record_source)
        else:
            logger.warning("%s were written under several configurations, so some jobs cannot be read", record_source)

    def find_minimum_group_size(
        self, configuration: Configuration, source: str, worker_index: int, stored_names: Container[str]
    ) -> int:
        """Return the lower bound on the group size that a worker's records and its objects `stored_names` prove.

        Raise ConfigurationError if it has shares of another group than `configuration` from `source` gives it.
        """
        if self._group_sizes:
            return min(self._group_sizes)
        group_index, position = divmod(worker_index, configuration.group_size)
        held_groups = [groups for name, groups in self._groups_by_object.items() if name in stored_names]
        if other_groups := next((groups for groups in held_groups if group_index not in groups), None):
            raise ConfigurationError(
                f"worker {worker_index} has shares of group {min(other_groups)}, but is no member of it with "
                f"group_size {configuration.group_size} in {source}; {RESTORE_HINT}"
            )
        return position + 1 if {group_index} in held_groups else 0

    def _iterate_candidates(self, configuration: Configuration, change_count: int) -> Iterator[Configuration]:
        """Yield the fitting configurations in which `change_count` of the group's size and thresholds differ."""
        values = configuration.group_size, configuration.privacy_threshold, configuration.fault_threshold
        limits = POINT_COUNT, POINT_COUNT // 2, POINT_COUNT // 3
        for indexes in itertools.combinations(range(len(values)), change_count):
            sizes, privacy_thresholds, fault_thresholds = (
                [each for each in range(limit) if each != value] if index in indexes else [value]
                for index, (value, limit) in enumerate(zip(values, limits, strict=True))
            )
            for size in sizes:
                if (counts := self._fit_counts(configuration, size)) is None:
                    continue
                for privacy_threshold, fault_threshold in itertools.product(privacy_thresholds, fault_thresholds):
                    if self._fits_jobs(GroupParameters(size, privacy_threshold, fault_threshold)):
                        yield msgspec.structs.replace(
                            configuration,
                            privacy_threshold=privacy_threshold,
                            fault_threshold=fault_threshold,
                            group_size=size,
                            group_count=counts[0],
                            worker_count=counts[1],
                        )

    def _fit_counts(self, configuration: Configuration, group_size: int) -> tuple[int, int] | None:
        """Return the group count and worker count that fit with `group_size`, or None if there are none."""
        [group_count, *other_counts] = self._group_counts or [configuration.group_count]
        if other_counts or not self._group_sizes <= {group_size}:
            return None
        worker_count = group_count * group_size + (self._spare_count or 0)
        if self._spare_count is None or self._group_sizes:
            worker_count = max(worker_count, configuration.worker_count, self._minimum_worker_count)
        return group_count, worker_count

    def _fits_jobs(self, group: GroupParameters) -> bool:
        return group.is_valid and all(
            surplus_count <= group.add_surplus().surplus_count
            and GroupParameters(group.size, group.privacy_threshold, group.fault_threshold, surplus_count).slot_count
            in slot_counts
            for surplus_count, slot_counts in self._slot_counts
        )


def _count_changes(first: Configuration, second: Configuration) -> int:
    return sum(getattr(first, name) != getattr(second, name) for name in first.__struct_fields__)


def _has_segment_name(job: JobRecord, manifest: Manifest, group: GroupParameters) -> bool:
    """A segment's name is bound to the size of its shares, which depends on the slot count of `group`."""
    upload = manifest.holder, manifest.upload_id, manifest.fingerprint, manifest.row_count
    prefixes = iterate_segment_prefixes(job.job_id, ShareLayout(group, job.parameters), job.segment_row_count, *upload)
    return manifest.segments[0].object_name.startswith(next(prefixes))
