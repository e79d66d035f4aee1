"""The validation of uploads on real processes."""

import contextlib
from concurrent.futures import ThreadPoolExecutor
from datetime import UTC, datetime, timedelta

import numpy as np
import psutil
import pytest
from msgspec import structs

from coded_kmeans.api.requests import ChangeJob
from coded_kmeans.api.upload_requests import CommitUpload, MissingSegments, UploadReceipt, ValidationPending
from coded_kmeans.api.worker_requests import StoreShare
from coded_kmeans.client.transfer import upload as upload_module
from coded_kmeans.coordinator.state.catalog import format_data_prefix
from coded_kmeans.coordinator.state.uploads.staging import Staging
from coded_kmeans.errors import CodedKMeansError, InvalidInputError, RefusedError, UnavailableError
from coded_kmeans.fields.prime import PRIME_FIELD
from coded_kmeans.lloyd.layout import encode_rows
from tests.cli.support import wait_until
from tests.coordinator.support import ADMIN, COORDINATOR, HOLDER_A, ROWS, TIMEOUT_SECONDS, WORKER, start_cluster
from tests.coordinator.test_recovery import MetadataLoss
from tests.simulation.defects import add_defect
from tests.unattended.support import CUTOFF, expire_cutoff


@pytest.fixture(scope="module")
def cluster():
    with start_cluster() as running_cluster:
        yield running_cluster


def encode_one_large_value(rows, group, _outcome_count):
    rows = rows.astype(np.uint64)
    rows[7, 0] = 256
    return encode_rows(rows, group)


def encode_with_more_bits(rows, group, _outcome_count):
    return encode_rows(rows.astype(np.uint64) * 16, group)


def encode_one_row_less(rows, group, _outcome_count):
    return encode_rows(rows[:-1], group)


def encode_one_row_more(rows, group, _outcome_count):
    return encode_rows(np.vstack([rows, rows[:1]]), group)


def encode_with_mixed_encodings(rows, group, _outcome_count):
    return np.vstack([encode_rows(rows, group)[:2], encode_rows(rows, group)[2:]])


def encode_with_one_bit_flip(rows, group, _outcome_count):
    shares = encode_rows(rows, group)
    shares[3, 34] = PRIME_FIELD.add(shares[3, 34:35], np.array([1 << 20], np.uint64))[0]
    return shares


def wait_for_no_objects(cluster, job_id, kind):
    wait_until(lambda: not any(cluster.list_objects(index, job_id, kind) for index in range(4)))


@pytest.mark.parametrize(
    "encode",
    [
        encode_one_large_value,
        encode_with_more_bits,
        encode_one_row_less,
        encode_one_row_more,
        encode_with_mixed_encodings,
    ],
)
def test_only_the_invalid_upload_is_refused_and_its_retry_encodes_afresh(cluster, monkeypatch, encode):
    job_id, holder = cluster.create_job(1, holders="b"), cluster.clients["a"]
    with monkeypatch.context() as patch:
        patch.setattr(upload_module, "encode_rows", encode)
        with pytest.raises(InvalidInputError, match="upload 'rows' failed its validation"):
            holder.upload(job_id, ROWS["a"], name="rows")
    assert holder.get_status(job_id).row_count == len(ROWS["b"])
    wait_for_no_objects(cluster, job_id, "upload")
    assert len(cluster.list_rows(job_id)) == 1
    holder.upload(job_id, ROWS["a"], name="rows")
    wait_for_no_objects(cluster, job_id, "upload")
    cluster.finish_job(job_id)


def test_one_wrong_share_is_refused_or_never_used(cluster, monkeypatch):
    job_id, rows = cluster.create_job(1, holders="b"), ROWS
    monkeypatch.setattr(upload_module, "encode_rows", encode_with_one_bit_flip)
    try:
        cluster.clients["a"].upload(job_id, ROWS["a"], name="rows")
    except InvalidInputError:
        rows = {"b": ROWS["b"]}
    cluster.kill_processes("workers", 0)  # Every quorum now includes the worker that received the wrong share.
    try:
        cluster.finish_job(job_id, rows)
    finally:
        cluster.start_processes()


def test_holder_cannot_store_validated_rows(cluster):
    with pytest.raises(InvalidInputError):
        cluster.send_request(HOLDER_A, WORKER, StoreShare("0" * 16, "rows", "0" * 32, "1" * 32), payload=bytes(8))


@contextlib.contextmanager
def pause_workers(cluster, *indexes):
    processes = [psutil.Process(cluster.launcher.get_processes()["workers"][index].pid) for index in indexes]
    for process in processes:
        process.suspend()
    try:
        yield
    finally:
        for process in processes:
            process.resume()


def stage_upload(cluster, job_id, change_share=bytes):
    upload, plan = cluster.begin_upload(HOLDER_A, job_id)
    return CommitUpload(upload, (cluster.store_segment(HOLDER_A, job_id, plan, change_share),))


def submit_upload(cluster, commit):
    """Send `commit` once, while its group has no quorum."""
    with contextlib.suppress(UnavailableError):
        cluster.send_request(HOLDER_A, COORDINATOR, commit, ValidationPending)
    assert read_staging(cluster, commit.upload.job_id).state == "validating"


def read_staging(cluster, job_id):
    prefix = format_data_prefix(job_id, "staging/")
    (staging,) = cluster.run_with_catalog(lambda catalog: catalog.read_records(prefix, Staging))
    return staging


def read_job(cluster, job_id):
    return cluster.run_with_catalog(lambda catalog: catalog.read_job(job_id))[0]


@pytest.mark.parametrize("is_valid", [True, False])
def test_seal_waits_for_a_complete_upload_across_a_coordinator_restart(cluster, is_valid):
    job_id = cluster.create_job(1, holders="b")
    incomplete_upload, incomplete_plan = cluster.begin_upload(HOLDER_A, job_id, name="incomplete")
    incomplete = CommitUpload(incomplete_upload, (cluster.store_segment(HOLDER_A, job_id, incomplete_plan),))
    commit = stage_upload(cluster, job_id, bytes if is_valid else lambda share: add_defect(share, "range", 0))
    with cluster.exclude_workers(2, 3):
        with contextlib.suppress(UnavailableError):
            cluster.send_request(HOLDER_A, COORDINATOR, commit, ValidationPending)
        cluster.admin.seal_job(job_id)
        job = read_job(cluster, job_id)
        assert job.is_closed and job.sealed_at is None
        with pytest.raises(RefusedError, match="is sealed"):
            cluster.send_request(HOLDER_A, COORDINATOR, incomplete, UploadReceipt)
        cluster.kill_processes("coordinators")
    cluster.start_processes()
    cluster.finish_job(job_id, ROWS if is_valid else {"b": ROWS["b"]})  # The holder has sent no further request.
    with contextlib.nullcontext() if is_valid else pytest.raises(InvalidInputError, match="failed its validation"):
        assert isinstance(cluster.commit_upload(HOLDER_A, commit), UploadReceipt)


@pytest.mark.parametrize("is_valid", [True, False])
@pytest.mark.parametrize("options", [{"holders": ""}, {"holders": "b", "required_holders": ["a"]}])
def test_seal_that_depends_on_a_validation_waits_for_its_verdict(cluster, is_valid, options):
    job_id = cluster.create_job(1, **options)
    commit = stage_upload(cluster, job_id, bytes if is_valid else lambda share: add_defect(share, "range", 0))
    with ThreadPoolExecutor() as executor:
        with pause_workers(cluster, 2, 3):
            submit_upload(cluster, commit)
            sealing = executor.submit(cluster.admin.seal_job, job_id)
            with contextlib.suppress(UnavailableError):  # Once the paused workers count as unresponsive.
                cluster.send_request(ADMIN, COORDINATOR, ChangeJob(job_id, "seal"), ValidationPending)
            assert read_job(cluster, job_id).accepts_uploads and not sealing.done()
        with contextlib.nullcontext() if is_valid else pytest.raises(CodedKMeansError, match="stays open"):
            sealing.result()
    assert read_job(cluster, job_id).accepts_uploads != is_valid
    if not is_valid:
        cluster.clients["a"].upload(job_id, ROWS["a"], name="rows")
    cluster.finish_job(job_id, {holder: ROWS[holder] for holder in "a" + options["holders"]})


@pytest.mark.parametrize("is_valid", [True, False])
def test_seal_after_the_cutoff_succeeds_only_if_the_job_starts(cluster, is_valid):
    job_id = cluster.create_job(1, holders="b", required_holders=["a", "b", "c"], cutoff=CUTOFF)
    commit = stage_upload(cluster, job_id, bytes if is_valid else lambda share: add_defect(share, "range", 0))
    with cluster.exclude_workers(2, 3):
        submit_upload(cluster, commit)
        expire_cutoff(cluster, job_id)
        for excused_holders in ((), ("b",)):
            with pytest.raises(RefusedError, match=r"cannot start unless .* no upload: c$"):
                cluster.admin.seal_job(job_id, without=excused_holders)
        assert read_job(cluster, job_id).is_closed and not read_job(cluster, job_id).excused_holders
        with contextlib.suppress(UnavailableError):  # Once the paused workers count as unresponsive.
            cluster.send_request(ADMIN, COORDINATOR, ChangeJob(job_id, "seal", ("c",)), ValidationPending)
    if is_valid:
        cluster.admin.seal_job(job_id, without=["c"])
        cluster.finish_job(job_id)
        assert "fail" not in [entry.action for entry in cluster.admin.list_audit_entries(job_id=job_id)]
        return
    # The client repeats the seal until the coordinator sees the exclusions end. A refusal is then an unknown outcome.
    with pytest.raises((RefusedError, UnavailableError), match=r"no upload: a$") as first_error:
        cluster.admin.seal_job(job_id, without=["c"])
    assert first_error.type is RefusedError or "its repetition was refused" in str(first_error.value)
    with pytest.raises(RefusedError, match=r"no upload: a$"):
        cluster.admin.seal_job(job_id, without=["c"])
    assert read_job(cluster, job_id).sealed_at is None


def test_upload_that_was_complete_at_the_cutoff_is_part_of_the_job(cluster):
    job_id = cluster.create_job(1, holders="", cutoff=datetime.now(UTC) + timedelta(seconds=8))
    commit = stage_upload(cluster, job_id)
    with pause_workers(cluster, 2, 3):
        submit_upload(cluster, commit)
        wait_until(lambda: datetime.now(UTC).timestamp() > read_job(cluster, job_id).cutoff)
        assert not read_job(cluster, job_id).row_count
    cluster.admin.wait_for_job(job_id, timeout_seconds=TIMEOUT_SECONDS)
    cluster.assert_result(job_id, 1, {"a": ROWS["a"]})


def test_withdrawal_ends_a_validation(cluster):
    job_id = cluster.create_job(1, holders="b")
    commit = stage_upload(cluster, job_id)
    with cluster.exclude_workers(2, 3):
        submit_upload(cluster, commit)
        cluster.clients["a"].withdraw_upload(job_id, "raw")
    with pytest.raises(RefusedError, match="was withdrawn"):
        cluster.commit_upload(HOLDER_A, commit)
    wait_for_no_objects(cluster, job_id, "upload")
    cluster.finish_job(job_id, {"b": ROWS["b"]})


def delete_staged_shares(cluster, commit, *worker_indexes):
    for index in worker_indexes:
        pattern = f"{commit.upload.job_id}/upload-*{commit.encodings[0].encoding_id}"
        (path,) = cluster.get_data_directory(index).glob(pattern)
        path.unlink()


@pytest.mark.parametrize(
    ("is_closed", "worker_indexes", "expected_encoding_count"), [(True, (2, 3), 1), (False, (1, 2, 3), 2)]
)
def test_lost_staged_shares_are_repaired_or_else_stored_again(
    cluster, monkeypatch, is_closed, worker_indexes, expected_encoding_count
):
    job_id, wait_for_verdict, commits = cluster.create_job(1, holders="b"), upload_module._Upload._wait_for_verdict, []

    async def lose_first_encoding(upload, commit):
        commits.append(commit)
        if len(commits) == 1:
            with pause_workers(cluster, *worker_indexes), ThreadPoolExecutor() as executor:
                executor.submit(submit_upload, cluster, commit).result()
                if is_closed:
                    with pytest.raises(UnavailableError, match="too few workers have stored"):
                        executor.submit(cluster.send_request, ADMIN, COORDINATOR, ChangeJob(job_id, "seal")).result()
                    assert executor.submit(read_job, cluster, job_id).result().is_closed
                delete_staged_shares(cluster, commit, *worker_indexes)
        return await wait_for_verdict(upload, commit)

    monkeypatch.setattr(upload_module._Upload, "_wait_for_verdict", lose_first_encoding)
    cluster.clients["a"].upload(job_id, ROWS["a"], name="rows")
    assert len({commit.encodings[0].encoding_id for commit in commits}) == expected_encoding_count
    cluster.finish_job(job_id)


def test_closed_job_takes_no_other_rows_for_a_blocked_segment(cluster, monkeypatch):
    job_id = cluster.create_job(1, holders="b")
    upload, plan = cluster.begin_upload(HOLDER_A, job_id)
    commit = CommitUpload(upload, (cluster.store_segment(HOLDER_A, job_id, plan),))
    with pause_workers(cluster, 1, 2, 3):
        submit_upload(cluster, commit)
        delete_staged_shares(cluster, commit, 1, 2, 3)

    def list_blocked_indexes(request):
        with contextlib.suppress(UnavailableError):  # Until the resumed workers count as responsive.
            return cluster.send_request(HOLDER_A, COORDINATOR, request, ValidationPending)[0].blocked_indexes

    wait_until(lambda: list_blocked_indexes(commit) == (0,))
    cluster.admin.seal_job(job_id)
    monkeypatch.setitem(ROWS, "a", 255 - ROWS["a"])
    assert list_blocked_indexes(CommitUpload(upload, (cluster.store_segment(HOLDER_A, job_id, plan),))) == ()
    assert read_staging(cluster, job_id).encoding_ids == (commit.encodings[0].encoding_id,)
    cluster.admin.delete_job(job_id)


def test_claimed_receipts_do_not_complete_a_segment_that_later_writes_could_change(cluster):
    """Workers 0 and 1 hold it. A quorum of 0, 2 and 3 would accept any line through the share of worker 0."""
    job_id = cluster.create_job(1, holders="b")
    upload, plan = cluster.begin_upload(HOLDER_A, job_id)
    encoding = cluster.store_segment(HOLDER_A, job_id, structs.replace(plan, groups=(plan.groups[0][:2],)))
    cluster.kill_processes("workers", 2)
    try:
        wait_until(lambda: 2 not in cluster.admin.get_cluster_status().responsive_workers)
        assert cluster.commit_upload(HOLDER_A, CommitUpload(upload, (encoding,))) == MissingSegments((0,))
    finally:
        cluster.start_processes()


@pytest.mark.parametrize("method", ["restore", "wipe"])
def test_validation_and_its_acknowledgement_survive_metadata_loss(method):
    with start_cluster() as cluster:
        loss, job_id, other_job = MetadataLoss(cluster, method), cluster.create_job(1, "b"), cluster.create_job(1, "b")
        commit = stage_upload(cluster, job_id)
        with pause_workers(cluster, 2, 3):
            submit_upload(cluster, commit)
            loss.save()
        receipt = cluster.commit_upload(HOLDER_A, commit)
        unknown_commit = stage_upload(cluster, other_job)
        loss.apply()
        cluster.start_processes()
        assert cluster.commit_upload(HOLDER_A, commit) == receipt == UploadReceipt("a", "raw", len(ROWS["a"]))
        assert cluster.commit_upload(HOLDER_A, unknown_commit) == MissingSegments((0,))
        wait_for_no_objects(cluster, other_job, "upload")
        cluster.finish_job(job_id)
