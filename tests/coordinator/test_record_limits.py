"""Whatever the service admits fits its records, and finished jobs add nothing to a coordinator's periodic scans."""

import pytest
from msgspec.structs import replace

from coded_kmeans.api import records
from coded_kmeans.api.records import WITHDRAWAL_CAPACITY, Commit, Withdrawal, encode_record
from coded_kmeans.coordinator.handlers import creation
from coded_kmeans.coordinator.state.catalog import format_commit_key
from coded_kmeans.errors import InvalidInputError
from coded_kmeans.metadata.interface import MAXIMUM_VALUE_BYTES
from coded_kmeans.planning.masks import LeaderMaskPlan
from tests.simulation.recovery import ROWS, start_recovery_cluster
from tests.simulation.slicing import use_batch_block_limit

LARGEST_NEW_JOB_BYTES = 700_000
"""One with 4,096 named and transformed features and 1,024 required holders has 629 kB."""


def test_largest_job_record_fits_one_value():
    withdrawal = Withdrawal("0" * 32, "h" * 64, "0" * 32, 2**40, False, True, "0" * 32, "0" * 32)
    withdrawals = [withdrawal] * (WITHDRAWAL_CAPACITY + 1024)
    assert LARGEST_NEW_JOB_BYTES + len(encode_record(withdrawals)) < MAXIMUM_VALUE_BYTES * 0.9
    assert len(encode_record([2**15] * records.MAXIMUM_BATCH_COUNT)) < MAXIMUM_VALUE_BYTES * 0.1


def test_upload_beyond_the_batches_of_one_commit_is_refused(monkeypatch):
    limit = getattr(records, "MAXIMUM_BATCH_COUNT", 0)
    monkeypatch.setattr(records, "MAXIMUM_BATCH_COUNT", 1, raising=False)
    with use_batch_block_limit(8), start_recovery_cluster() as cluster:
        job_id = cluster.create_job()
        with pytest.raises(InvalidInputError, match="batches, and the limit is 1; raise the workers' memory budget"):
            cluster.upload_rows(job_id, "b")
        cluster.finish_job(job_id, "a")
        commit = cluster.read_record(format_commit_key(job_id, 1), Commit)
    largest = replace(commit, labels=commit.labels * limit, label_groups=(255,) * limit)
    assert len(encode_record(largest)) < MAXIMUM_VALUE_BYTES


def test_job_runs_all_its_uploads_although_batches_with_masks_would_exceed_one_commit(monkeypatch):
    def choose_single_segments(plan, block_counts):
        return (1,) * len(block_counts)

    monkeypatch.setattr(records, "MAXIMUM_BATCH_COUNT", 2)
    monkeypatch.setattr(creation, "prefers_leader_masks", lambda *_: True)
    monkeypatch.setattr(LeaderMaskPlan, "choose_batch_sizes", choose_single_segments)
    with start_recovery_cluster(group_size=9) as cluster:
        cluster.finish_job(cluster.create_job("abc", expected_row_count=10), "abc")


def test_admission_counts_the_padding_of_each_upload(monkeypatch):
    monkeypatch.setattr(records, "MAXIMUM_BATCH_COUNT", 1)
    with use_batch_block_limit(2), start_recovery_cluster() as cluster:
        job_id = cluster.create_job("")
        for holder in "ab":
            cluster.call(holder, "upload", job_id, ROWS[holder][:1])
        with pytest.raises(InvalidInputError, match="need 2 batches, and the limit is 1"):
            cluster.call("c", "upload", job_id, ROWS["c"][:1])
        cluster.call("admin", "seal_job", job_id)
        assert cluster.call("admin", "wait_for_job", job_id).row_count == 2


class CountingDictionary(dict):
    access_count = 0

    def get(self, *arguments):
        self.access_count += 1
        return super().get(*arguments)

    def items(self):
        self.access_count += len(self)
        return super().items()

    def __iter__(self):
        self.access_count += len(self)
        return super().__iter__()


def test_idle_coordinator_visits_no_object_of_a_finished_job_and_still_repairs_it():
    with start_recovery_cluster() as cluster:
        cluster.finish_job(cluster.create_job(), "a")
        cluster.advance_time(10)
        registry = cluster.coordinators[0].service._context.registry
        registry.location_bitmaps = CountingDictionary(registry.location_bitmaps)
        cluster.advance_time(10)
        assert registry.location_bitmaps.access_count == 0
        name = next(name for name in cluster.disks[0].objects if "/labels-" in name)
        share = cluster.disks[0].objects.pop(name)
        cluster.run_until(lambda: cluster.disks[0].objects.get(name) == share)
