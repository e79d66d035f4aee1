"""Exports and uploads that change while a command uses them."""

import shutil

import msgspec
import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq
import pytest

from coded_kmeans import AsyncClient, InvalidInputError, RefusedError
from coded_kmeans.api.upload_requests import LOST_SHARES_REASON
from coded_kmeans.client.transfer.upload import Uploader
from tests.coordinator.support import ROWS, start_cluster
from tests.support.inputs import read_rows
from tests.unattended.test_participate import participate


@pytest.fixture(scope="module")
def cluster():
    with start_cluster() as cluster:
        yield cluster


@pytest.mark.xfail(strict=True, raises=RefusedError, reason="journal/bugs/participate-stores-again-for-any-reason.md")
def test_loss_of_another_holder_ends_no_participation_whose_upload_was_replaced(cluster, monkeypatch):
    async def get_status_with_reason(client, job_id):
        reason = f"{LOST_SHARES_REASON}: an upload of holder b"
        return msgspec.structs.replace(await get_status(client, job_id), reason=reason)

    def replace_upload(status):
        if status.state == "open":
            holder.withdraw_upload(job_id, "rows")
            holder.upload(job_id, ROWS["a"], name="rows")
            cluster.admin.seal_job(job_id)

    job_id, holder, get_status = cluster.create_job(holders="b"), cluster.clients["a"], AsyncClient.get_status
    monkeypatch.setattr(AsyncClient, "get_status", get_status_with_reason)
    assert participate(cluster, job_id, name="rows", allow_unchanged=True, on_status=replace_upload).job_id == job_id


@pytest.mark.xfail(
    strict=True, raises=InvalidInputError, reason="journal/bugs/partition-is-refused-for-other-partitions.md"
)
def test_partitions_stay_readable_when_the_only_other_one_is_deleted(tmp_path):
    table, collector = pa.table({"x": [1.0, 2.0, 4.0], "y": [3.0, 4.0, 5.0], "day": [1, 2, 3]}), []
    pq.write_to_dataset(table, tmp_path, ["day"], metadata_collector=collector)
    pq.write_metadata(table.drop_columns("day").schema, tmp_path / "_metadata", collector)
    shutil.rmtree(tmp_path / "day=1")
    assert len(read_rows([tmp_path / "day=2", tmp_path / "day=3"])) == 2


@pytest.mark.xfail(strict=True, raises=InvalidInputError, reason="journal/bugs/new-export-ends-wait-for-disks.md")
def test_export_that_is_rewritten_just_before_the_disks_are_freed_is_no_input_error(cluster, tmp_path, monkeypatch):
    async def refuse_once(*_):
        monkeypatch.setattr(Uploader, "store_rows", store_rewritten_rows)
        raise RefusedError("each worker of group 0 needs 24 MiB of free disk, which workers [0, 1] lack")

    async def store_rewritten_rows(*arguments):
        np.save(path, ROWS["a"][1:])
        return await store_rows(*arguments)

    np.save(path := tmp_path / "rows.npy", ROWS["a"])
    job_id, store_rows = cluster.create_job(holders="b"), Uploader.store_rows
    monkeypatch.setattr(Uploader, "store_rows", refuse_once)
    with pytest.raises(RefusedError):
        participate(cluster, job_id, path, allow_unchanged=True)
