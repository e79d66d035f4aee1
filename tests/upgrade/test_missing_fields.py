"""Records of earlier releases that lack a field which this release writes."""

from unittest import mock

import pytest
from msgspec.structs import replace

from coded_kmeans.api.job_references import NIGHT_SECONDS, NameReference
from coded_kmeans.api.records import Commit, Withdrawal, decode_record, encode_record, format_commit_name
from coded_kmeans.coordinator.state.job_names import select_current_job
from coded_kmeans.errors import InvalidInputError, NotFoundError
from tests.simulation.recovery import ROWS, start_recovery_cluster


def test_withdrawal_without_a_content_digest_is_recognized_by_its_fingerprint():
    def create_withdrawal(manifest):
        return Withdrawal(manifest.upload_id, manifest.holder, manifest.fingerprint, manifest.row_count)

    with start_recovery_cluster() as cluster, mock.patch.object(Withdrawal, "create", create_withdrawal):
        cluster.call("a", "withdraw_upload", job_id := cluster.create_job(), "rows")
        with pytest.raises(InvalidInputError, match="has withdrawn"):
            cluster.call("a", "participate", job_id, ROWS["a"], name="rows", timeout_seconds=5)


def test_recovery_of_a_success_without_an_end_time_does_not_keep_the_job_current():
    with start_recovery_cluster() as cluster:
        cluster.finish_job(job_id := cluster.create_job(name="nightly"), "a")
        cluster.run_until(lambda: cluster.count_copies(format_commit_name(job_id, 1)) == len(cluster.disks))
        with cluster.stop_machines(cluster.workers):
            for disk in cluster.disks:
                commit = decode_record(disk.objects[name := format_commit_name(job_id, 1)], Commit)
                disk.objects[name] = encode_record(replace(commit, ended_at=None))
            cluster.restart_coordinators(cluster.empty_store)
        status = cluster.get_status(job_id)
        job = replace(cluster.read_job(job_id), sealed_at=status.ended_at - NIGHT_SECONDS)
        with pytest.raises(NotFoundError, match="names no current job"):
            select_current_job([job], NameReference("nightly", None), "participate", lambda: status.ended_at + 1)
