"""The workers' copy of a fence, and the records that it proves to be unconfirmed.

A fence follows a generation that Q workers of each group hold, so nothing is confirmed under an earlier one afterwards.
A worker with neither of the two is stale: the store contained each of its confirmed records at the fence.
"""

import functools
import operator
from typing import NamedTuple

import msgspec
from msgspec.structs import asdict

from coded_kmeans.api.objects import parse_object_name
from coded_kmeans.api.record_versions import RecordVersion
from coded_kmeans.api.records import CLUSTER_SCOPE, decode_record
from coded_kmeans.coordinator.context import Context
from coded_kmeans.coordinator.recovery.record_merge import Votes
from coded_kmeans.coordinator.recovery.record_reader import RecordReader
from coded_kmeans.coordinator.recovery.record_table import RecordBitmaps, create_previous_version
from coded_kmeans.coordinator.state.catalog import Generation
from coded_kmeans.coordinator.state.view import MetadataView


class JobSummary(NamedTuple):
    state_version: int
    is_sealed: bool
    upload_ids: dict[str, None]
    """Of the acknowledged, withdrawn and unfinished uploads. Empty once the job has succeeded."""
    transfer_ids: tuple[str, ...] = ()


class GenerationCopy(Generation, frozen=True):
    jobs: dict[str, JobSummary] = msgspec.field(default_factory=dict)
    """For a fence, the store's jobs when the copy was sent."""


def create_generation_copy(view: MetadataView) -> GenerationCopy:
    jobs = {}
    for job_id, progress in view.stored_jobs.items() if view.generation.fence_count else ():
        job, upload_ids = progress.job, []
        if job.state != "succeeded":
            upload_ids = sorted({*progress.manifest_digests, *(each.upload_id for each in progress.stagings)})
        transfer_ids = tuple(each.transfer_id for each in progress.transfers)
        jobs[job_id] = JobSummary(job.state_version, job.sealed_at is not None, dict.fromkeys(upload_ids), transfer_ids)
    return GenerationCopy(**asdict(view.generation), jobs=jobs)


class Fence(NamedTuple):
    record: GenerationCopy
    current_workers: int
    """The bitmap of the workers that are not stale."""

    def _may_be_confirmed(self, scope: str, name: str, has_only_job_records: bool) -> bool:
        _, kind, suffix = parse_object_name(name)
        if scope == CLUSTER_SCOPE:
            return kind != "placement" or int(suffix) >= (self.record.spare_count or 0)
        if (job := self.record.jobs.get(scope)) is None:  # A view omits a damaged job, so only a creation is rejected.
            return kind != "job" or not has_only_job_records
        if kind == "job":
            return int(suffix) <= job.state_version
        if kind == "commit":
            return job.is_sealed
        if kind == "transfer":
            return suffix in job.transfer_ids
        return kind != "tombstone" and suffix.partition("-")[0] in job.upload_ids

    def remove_unconfirmed_records(self, context: Context, scope: str, bitmaps: RecordBitmaps) -> RecordBitmaps:
        """Return `bitmaps` without the stale workers' records that the fence lacks, or that others have replaced."""
        current = Votes({version: bitmap for version, bitmap in bitmaps.items() if bitmap & self.current_workers})
        current_names = {version.name for version in current.bitmaps}
        state_version = max((int(suffix) for suffix, _ in current.list_versions("job")), default=0)
        kept, other_seal_replicas = dict(current.bitmaps), 0
        has_only_job_records = all(parse_object_name(each.name)[1] == "job" for each in bitmaps)
        for version in sorted(bitmaps.keys() - kept.keys()):  # A seal precedes the commits.
            _, kind, suffix = parse_object_name(version.name)
            replicas = bitmaps[version] & ~(other_seal_replicas if kind == "commit" else 0)
            is_kept = self._may_be_confirmed(scope, version.name, has_only_job_records)
            if scope != CLUSTER_SCOPE:
                is_kept &= version.name not in current_names and not (kind == "job" and int(suffix) < state_version)
                # At most 2 S members are stale, unless more than S disks were rolled back.
                is_kept |= max(context.count_members(replicas)) >= context.read_quorum
            if is_kept and replicas:
                kept[version] = replicas
            elif (kind, suffix) == ("commit", "0"):
                other_seal_replicas |= replicas
        return kept


async def fetch_latest_fences(reader: RecordReader, bitmaps: RecordBitmaps) -> list[Fence]:
    """Return each worker's latest fence, starting with the latest. `bitmaps` has the cluster records' replicas."""
    generations: dict[RecordVersion, GenerationCopy] = {}

    async def fetch_generation(version: RecordVersion) -> GenerationCopy:
        if version not in generations:
            generations[version] = decode_record(await reader.fetch_record(version, bitmaps[version]), GenerationCopy)
        return generations[version]

    votes, fences, fenced_workers = Votes(bitmaps), [], 0
    numbers = {version: int(suffix) for suffix, version in votes.list_versions("generation")}
    versions = sorted(numbers, key=lambda each: (numbers[each], bitmaps[each].bit_count()), reverse=True)
    for version in versions:
        if not bitmaps[version] & ~fenced_workers or not (fence := await fetch_generation(version)).fence_count:
            continue
        fenced_workers |= bitmaps[version]
        previous = create_previous_version(fence)
        current_bitmaps = (bitmaps[each] for each in versions if each == previous or numbers[each] >= fence.number)
        current_workers, spare_count = functools.reduce(operator.or_, current_bitmaps), fence.spare_count or 0
        if any(int(suffix) < spare_count for suffix, _ in votes.list_versions("placement")):
            # Replaced workers can form a quorum that knows nothing of a confirmed replacement.
            for each in [each for each in versions if not bitmaps[each] & current_workers]:
                if (other := await fetch_generation(each)).fence_count and (other.spare_count or 0) < spare_count:
                    current_workers |= bitmaps[each]
        fences.append(Fence(fence, current_workers))
    return fences
