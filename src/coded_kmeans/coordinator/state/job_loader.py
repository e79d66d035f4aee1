"""Builds the JobProgress of a job from one snapshot of the store, and says which key ranges that needs. No I/O."""

from typing import TypeVar

from coded_kmeans.api.config import ClusterConfig
from coded_kmeans.api.migrations import decode_commit
from coded_kmeans.api.records import JobRecord, Manifest, decode_record
from coded_kmeans.api.result_transfers import ResultTransfer
from coded_kmeans.coordinator.state.catalog import (
    BatchCopy,
    decode_results,
    format_commit_key,
    format_data_prefix,
    format_manifest_key,
    format_pass_prefix,
)
from coded_kmeans.coordinator.state.progress import JobProgress, can_copy_batches
from coded_kmeans.coordinator.state.speculation import can_speculate
from coded_kmeans.coordinator.state.uploads.manifest_index import ManifestIndex
from coded_kmeans.coordinator.state.uploads.staging import Staging
from coded_kmeans.metadata.interface import Entry, KeyRange

Record = TypeVar("Record")


def format_transfer_key(job_id: str, transfer_id: str = "") -> str:
    return format_data_prefix(job_id, "transfer/") + transfer_id


def _may_have_transfers(cluster: ClusterConfig, job: JobRecord) -> bool:
    return bool(job.committed_iteration and cluster.shapes) and cluster.configuration_number > job.configuration_number


class MissingRangeError(Exception):
    def __init__(self, key_range: KeyRange) -> None:
        super().__init__(f"the snapshot lacks {key_range}")
        self.key_range = key_range


class Snapshot(dict[KeyRange, list[Entry]]):
    """Key ranges at one revision of the store. Reading any other range raises MissingRangeError."""

    def __missing__(self, key_range: KeyRange) -> list[Entry]:
        raise MissingRangeError(key_range)

    def get_entry(self, key: str) -> Entry | None:
        return next(iter(self[KeyRange.from_key(key)]), None)

    def decode_range(self, prefix: str, record_type: type[Record]) -> dict[str, tuple[Record, int]]:
        """Return records and revisions by the rest of their key."""
        entries = self[KeyRange(prefix)]
        return {each.key[len(prefix) :]: (decode_record(each.value, record_type), each.revision) for each in entries}

    def decode_records(self, prefix: str, record_type: type[Record]) -> list[Record]:
        return [decode_record(each.value, record_type) for each in self[KeyRange(prefix)]]


def predict_ranges(
    cluster: ClusterConfig, job: JobRecord, cached: JobProgress | None, is_changed: bool
) -> set[KeyRange]:
    """Return the ranges that `load_job` probably reads. With `is_changed`, the record is `job` or its successor."""
    job_id, prefixes, ranges = job.job_id, [], set()
    if job.keeps_complete_uploads and (is_changed or not cached or cached.complete_stagings):
        prefixes.append(format_data_prefix(job_id, "validation/"))
    if job.sealed_at is None and can_speculate(job) and (is_changed or not cached or cached.has_changing_results):
        prefixes.append(format_pass_prefix(job_id, 0))
    if job.state == "running":
        prefixes += [format_pass_prefix(job_id, job.committed_iteration + each) for each in range(2 + is_changed)]
        prefixes += [format_data_prefix(job_id, "copy/")] * can_copy_batches(cluster, job)
    if not cached or (is_changed and cached.job.sealed_at is None):
        prefixes.append(format_data_prefix(job_id, "staging/"))
        ranges |= set(_list_added_manifest_ranges(cached)) if cached else {_get_manifest_range(job_id)}
    if job.sealed_at is not None and (is_changed or not cached):
        ranges.add(_get_commit_range(job_id, len(cached.commits) if cached else 0))
    if _may_have_transfers(cluster, job) and (is_changed or not cached or cached.has_changing_results):
        prefixes.append(format_transfer_key(job_id))
    return ranges | set(map(KeyRange, prefixes))


def _get_manifest_range(job_id: str) -> KeyRange:
    return KeyRange(format_data_prefix(job_id, "manifest/"))


def _get_commit_range(job_id: str, known_count: int) -> KeyRange:
    return KeyRange(format_data_prefix(job_id, "commit/"), format_commit_key(job_id, known_count + 1))


def _list_added_manifest_ranges(cached: JobProgress) -> list[KeyRange]:
    keys = (format_manifest_key(cached.job.job_id, each.holder, each.upload.name) for each in cached.active_stagings)
    return list(map(KeyRange.from_key, keys))


class JobLoader:
    """`extends_manifests` allows reading only the manifests that a cached job lacks."""

    def __init__(self, cluster: ClusterConfig, snapshot: Snapshot, extends_manifests: bool) -> None:
        self._cluster, self._snapshot, self._extends_manifests = cluster, snapshot, extends_manifests
        self.obsolete_results: list[Entry] = []
        """Those of an earlier release. They are omitted, and must be deleted so that their tasks can run again."""

    def load_job(self, job: JobRecord, revision: int, cached: JobProgress | None) -> JobProgress | None:
        """Return None if the job's other records contradict `job`."""
        snapshot, job_id, cluster = self._snapshot, job.job_id, self._cluster.select_shape(job.configuration_number)
        is_unchanged = cached is not None and cached.revision == revision
        if cached and is_unchanged and not cached.has_changing_results:
            return cached
        if cached and (is_unchanged or (job.sealed_at is not None and cached.job.sealed_at == job.sealed_at)):
            manifests, index, commits, stagings = cached.manifests, cached.index, cached.commits, cached.stagings
        else:
            records = snapshot.decode_records(format_data_prefix(job_id, "staging/"), Staging)
            stagings = tuple(sorted(records, key=lambda staging: staging.created_revision))
            (manifests, index), commits = self._load_manifests(job, cached), ()
        if len(commits) < job.committed_iteration:
            commits += tuple(
                decode_commit(each.value, job) for each in snapshot[_get_commit_range(job_id, len(commits))]
            )
        prefixes = [format_pass_prefix(job_id, job.committed_iteration + offset) for offset in (0, 1)]
        if job.keeps_complete_uploads and any(staging.state == "validating" for staging in stagings):
            prefixes = [format_data_prefix(job_id, "validation/")]
        elif job.state == "succeeded" or job.sealed_at is None:
            prefixes = []
        if job.sealed_at is None and can_speculate(job):
            prefixes.append(format_pass_prefix(job_id, 0))
        if cluster.is_shape_replaced:
            prefixes = []
        current_results, obsolete = decode_results([each for prefix in prefixes for each in snapshot[KeyRange(prefix)]])
        results, copies = {result.key: result for result in current_results}, {}
        self.obsolete_results += obsolete
        if prefixes and job.sealed_at is not None and can_copy_batches(self._cluster, job):
            stored_copies = snapshot.decode_records(format_data_prefix(job_id, "copy/"), BatchCopy)
            copies = {copy.batch_index: copy for copy in stored_copies}
        if cached and is_unchanged and (cached.results, cached.copies) == (results, copies):
            return cached
        commits = commits[: job.committed_iteration]
        transfers: tuple[ResultTransfer, ...] = ()
        if _may_have_transfers(cluster, job):
            transfers = tuple(snapshot.decode_records(format_transfer_key(job_id), ResultTransfer))
        progress = JobProgress(
            cluster, job, revision, manifests, commits, results, stagings, index, copies, transfers=transfers
        )
        if len(commits) < job.committed_iteration or progress.index.row_counts.total() != job.row_count:
            return self.load_job(job, revision, None) if cached else None
        return progress

    def _load_manifests(self, job: JobRecord, cached: JobProgress | None) -> tuple[tuple[Manifest, ...], ManifestIndex]:
        """Return the manifests and an index of a prefix. Read only the new ones if `cached` has their stagings."""
        if cached and self._extends_manifests and len(cached.job.withdrawals) == len(job.withdrawals):
            sequences = range(cached.job.upload_count, job.upload_count)
            ranges = _list_added_manifest_ranges(cached) if sequences else []
            added = self._decode_manifests(ranges)
            if all(sequence in added for sequence in sequences):
                return cached.manifests + tuple(added[sequence] for sequence in sequences), cached.index
        manifests = self._decode_manifests([_get_manifest_range(job.job_id)])
        return tuple(manifests[each] for each in sorted(manifests) if each < job.upload_count), ManifestIndex()

    def _decode_manifests(self, ranges: list[KeyRange]) -> dict[int, Manifest]:
        manifests = (decode_record(entry.value, Manifest) for each in ranges for entry in self._snapshot[each])
        return {manifest.sequence: manifest for manifest in manifests}
