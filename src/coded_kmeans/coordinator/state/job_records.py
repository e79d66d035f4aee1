"""The stored records of one job at one revision, with look-ups in them."""

import functools
from collections import Counter
from dataclasses import dataclass, field

from msgspec.structs import replace

from coded_kmeans.api.config import ClusterConfig
from coded_kmeans.api.records import Batch, Commit, JobRecord, Manifest, list_batches, list_layout_batches
from coded_kmeans.api.requests import Segment
from coded_kmeans.api.result_transfers import ResultTransfer, find_latest_transfer
from coded_kmeans.api.segments import iterate_segment_prefixes
from coded_kmeans.coordinator.state.catalog import BatchCopy, TaskKey, TaskResult
from coded_kmeans.coordinator.state.speculation import can_speculate, list_first_pass_batches, list_speculative_batches
from coded_kmeans.coordinator.state.uploads.manifest_index import ManifestIndex
from coded_kmeans.coordinator.state.uploads.staging import Staging
from coded_kmeans.errors import RefusedError
from coded_kmeans.lloyd.layout import ShareLayout
from coded_kmeans.lloyd.release import ReleaseRule, choose_release_rule, choose_size_step_bits


@dataclass(frozen=True)
class JobRecords:
    cluster: ClusterConfig
    """With the thresholds and groups of the job's own shape."""
    job: JobRecord
    revision: int
    manifests: tuple[Manifest, ...]
    commits: tuple[Commit, ...]
    results: dict[TaskKey, TaskResult]
    """Of the committed pass and the next one, or of the validations of `complete_stagings` and speculative batches."""
    stagings: tuple[Staging, ...] = ()
    """Oldest first."""
    partial_index: ManifestIndex = field(default_factory=ManifestIndex)
    """Of a prefix of `manifests`."""
    copies: dict[int, BatchCopy] = field(default_factory=dict)
    """By batch index."""
    latest_row_pass_count: int = 0
    """If these are the records of an earlier state, the `completed_row_passes` of the latest one."""
    transfers: tuple[ResultTransfer, ...] = ()
    """To later shapes, abandoned targets included."""

    @property
    def has_replaced_shape(self) -> bool:
        """Whether another shape is in effect. Only the job's results exist there, so it never runs a task again."""
        return self.cluster.is_shape_replaced

    @functools.cached_property
    def transfer(self) -> ResultTransfer | None:
        """The transfer to the shape in effect."""
        return find_latest_transfer(self.transfers, self.cluster.shapes[-1].number) if self.has_replaced_shape else None

    @functools.cached_property
    def retained_commits(self) -> tuple[Commit, ...]:
        """The commits with their objects in the shape in effect."""
        if transfer := self.transfer:
            commits = self.commits[: len(transfer.iterations)]
            return tuple(transfer.rename_objects(self.job.job_id, commit) for commit in commits)
        return () if self.has_replaced_shape else self.commits

    @functools.cached_property
    def retained_layout(self) -> ShareLayout:
        return self.transfer.get_layout(self.cluster, self.job) if self.transfer else self.layout

    @functools.cached_property
    def retained_batches(self) -> list[Batch]:
        return list_layout_batches(self.job, self.manifests, self.retained_layout) if self.transfer else self.batches

    @property
    def has_linear_checksums(self) -> bool:
        """As `JobRecord.has_linear_checksums`, in the shape in effect."""
        return self.retained_layout.group.has_linear_checksums if self.transfer else self.job.has_linear_checksums

    @functools.cached_property
    def index(self) -> ManifestIndex:
        return self.partial_index.add_manifests(self.job.job_id, self.manifests[len(self.partial_index.by_name) :])

    @functools.cached_property
    def active_stagings(self) -> list[Staging]:
        """The unfinished uploads that can still become part of the job."""
        return self.retained_stagings if self.job.state == "open" else []

    @functools.cached_property
    def awaited_stagings(self) -> list[Staging]:
        """The active stagings that are being validated, or that were complete at the cutoff."""
        return [each for each in self.active_stagings if each.is_complete]

    @functools.cached_property
    def validating_stagings(self) -> list[Staging]:
        return [each for each in self.active_stagings if each.state == "validating"]

    @functools.cached_property
    def complete_stagings(self) -> list[Staging]:
        """The validating stagings, also of a cancelled job: only validated shares are repaired in the background."""
        is_kept = self.job.keeps_complete_uploads and not self.has_replaced_shape
        return [each for each in self.stagings if each.state == "validating" and is_kept]

    @functools.cached_property
    def retained_stagings(self) -> list[Staging]:
        """The active stagings, or those that a retry of the cancelled job would acknowledge."""
        if self.job.accepts_uploads:
            return [each for each in self.stagings if each.state != "discarded"]
        is_kept = self.job.state == "open" or (self.job.keeps_complete_uploads and not self.has_replaced_shape)
        return [each for each in self.stagings if each.is_complete and is_kept]

    @functools.cached_property
    def finished_validations(self) -> frozenset[int]:
        return frozenset(key.number for key in self.results if key.kind == "validate")

    @functools.cached_property
    def row_counts(self) -> Counter[tuple[str, int]]:
        """By holder and group index, the unfinished uploads included."""
        counts = self.index.row_counts.copy()
        for staging in self.retained_stagings:
            for group_index, row_count in staging.segments:
                counts[staging.holder, group_index] += row_count
        return counts

    @property
    def has_consistent_times(self) -> bool:
        """Checks the times in the job's record that no digest covers."""
        job = self.job
        if job.state == "succeeded":
            return bool(self.commits) and self.commits[-1].ended_at in (None, job.ended_at)
        return job.state != "open" or job.sealed_at is None

    @property
    def column_digest(self) -> str | None:
        """That of the uploads or, before the first table, of the job that the centers come from."""
        return self.index.column_digest or (self.job.warm_start or self.job).column_digest

    def find_manifest(self, holder: str, name: str) -> Manifest | None:
        return self.index.by_name.get((holder, name))

    def find_staging(self, holder: str, name: str) -> Staging | None:
        return next((each for each in self.active_stagings if (each.holder, each.upload.name) == (holder, name)), None)

    def find_validated_staging(self, key: TaskKey) -> Staging | None:
        """Return the validating staging that has the validation `key`."""
        return next((each for each in self.complete_stagings if key in map(each.get_task_key, each.validations)), None)

    @functools.cached_property
    def batches(self) -> list[Batch]:
        return list_batches(self.job, self.manifests, self.cluster)

    @functools.cached_property
    def speculative_batches(self) -> dict[TaskKey, Batch]:
        batches = list_speculative_batches(self.cluster, self.job, self.manifests)
        return {key: batch for key, (_, batch) in batches.items()}

    @functools.cached_property
    def _speculative_results(self) -> dict[int, TaskResult]:
        """By batch index."""
        batches = self.speculative_batches
        return {batches[key].index: self.results[key] for key in batches.keys() & self.results.keys()}

    @functools.cached_property
    def discarded_results(self) -> list[TaskResult]:
        """Those of the speculative batches whose upload was withdrawn, or that the seal has not adopted."""
        results = (each for each in self.results.values() if each.key.kind == "speculate")
        return [each for each in results if each.key not in self.speculative_batches]

    @property
    def has_changing_results(self) -> bool:
        """Whether `results` can change without the job's revision."""
        is_speculating = self.job.state == "open" and can_speculate(self.job)
        return bool(self.job.state == "running" or self.complete_stagings or is_speculating or self.discarded_results)

    @functools.cached_property
    def _first_pass_batches(self) -> list[Batch]:
        return list_first_pass_batches(self.batches, list(self.speculative_batches.values()))

    def get_batches(self, pass_index: int) -> list[Batch]:
        """Return the batches of one pass of the sealed job."""
        return self._first_pass_batches if self.job.speculative_ranges and not pass_index else self.batches

    @functools.cached_property
    def manifest_digests(self) -> dict[str, str | None]:
        """By upload id. Includes None for each withdrawn upload, whose copies remain on the workers."""
        return {each.upload_id: each.digest for each in self.manifests} | dict.fromkeys(self.job.withdrawn_ids)

    @functools.cached_property
    def withdrawn_prefixes(self) -> frozenset[str]:
        """The object names of the withdrawn segments, without the trailing encoding id."""
        job = self.job
        return frozenset(
            prefix
            for each in job.withdrawals
            for prefix in iterate_segment_prefixes(
                job.job_id,
                self.layout,
                job.segment_row_count,
                each.holder,
                each.upload_id,
                each.fingerprint,
                each.row_count,
            )
        )

    @functools.cached_property
    def layout(self) -> ShareLayout:
        return self.job.get_layout(self.cluster)

    @functools.cached_property
    def holders(self) -> list[str]:
        """Those with an acknowledged upload, sorted."""
        return sorted({manifest.holder for manifest in self.manifests})

    @property
    def release_size(self) -> int:
        return self.job.parameters.get_release_size(len(self.holders))

    @property
    def size_step_bits(self) -> int:
        return choose_size_step_bits(self.job.parameters, len(self.holders))

    def sums_outcomes(self, pass_index: int) -> bool:
        """Return whether the batches of the pass store an object of kind "outcomes" in place of their totals."""
        return bool(self.job.parameters.outcome_names) and pass_index == self.job.parameters.iteration_count

    def stores_counts(self, pass_index: int) -> bool:
        """Return whether the update after pass `pass_index` keeps its cluster counts for a warm start."""
        return pass_index + 1 == self.job.parameters.iteration_count

    def get_release_rule(self, pass_index: int) -> ReleaseRule:
        """Return the rule of the update that reads the totals of the pass."""
        return choose_release_rule(self.job.parameters, len(self.holders), pass_index + 1)

    def get_batch_groups(self, batch: Batch) -> tuple[int, ...]:
        """Return the indexes of the groups that hold the rows of `batch`."""
        copy = self.copies.get(batch.index)
        return (batch.group_index, copy.group_index) if copy else (batch.group_index,)

    def find_batch_result(self, pass_index: int, batch: Batch) -> TaskResult | None:
        """A speculative batch whose result is lost after the seal runs again like any other batch."""
        result = self.results.get(TaskKey(self.job.job_id, pass_index, "assign", batch.index))
        return result or self._speculative_results.get(batch.index)

    def check_retained(self, iteration: int) -> None:
        """Raise RefusedError unless the shape in effect has the results of the committed `iteration`."""
        if iteration > len(self.retained_commits):
            raise RefusedError(
                f"iteration {iteration} of job {self.job.job_id} was not transferred when the groups of configuration "
                f"{self.job.configuration_number} were replaced"
            )

    def locate_labels(self, holder: str, iteration: int) -> dict[str, tuple[Segment, ...]]:
        """Return the segments of each upload of `holder`, with the group that holds their labels of `iteration`."""
        # The labels of a single cluster have no bits, and are not transferred.
        label_groups = self.retained_commits[iteration - 1].label_groups or (0,) * len(self.batches)
        groups = {name: label_groups[batch.index] for batch in self.batches for name in batch.object_names}
        return {
            manifest.name: tuple(replace(each, group_index=groups[each.object_name]) for each in manifest.segments)
            for manifest in sorted(self.manifests, key=Manifest.get_receipt_order)
            if manifest.holder == holder
        }

    def list_effective_results(self) -> list[TaskResult]:
        """Return `results`, with each speculative one that counts under the key of its batch, and no other."""
        results = {key: each for key, each in self.results.items() if key.kind != "speculate"}
        for index, result in self._speculative_results.items():
            key = TaskKey(self.job.job_id, 0, "assign", index)
            results.setdefault(key, replace(result, key=key))
        return list(results.values())

    @property
    def completed_row_passes(self) -> int:
        committed = self.job.committed_iteration
        if self.job.state == "succeeded":
            return (committed + 1) * self.job.row_count
        count = committed * self.job.row_count + sum(result.row_count for result in self.list_effective_results())
        return max(count, self.latest_row_pass_count)
