"""Whatever can fail on a holder's input fails before the upload is saved."""

import pyarrow as pa
import pyarrow.parquet as pq
import pytest

from coded_kmeans import CodedKMeansError, InvalidInputError
from tests.coordinator.support import ROWS, TIMEOUT_SECONDS, start_cluster
from tests.support.inputs import write_manifest

TABLE = pa.table(list(ROWS["a"].T), ["x", "y"])


@pytest.fixture(scope="module")
def cluster():
    with start_cluster() as running_cluster:
        yield running_cluster


def run_night(cluster, job_id, data, **options):
    return cluster.clients["a"].participate(
        job_id,
        data,
        allow_unchanged=True,
        timeout_seconds=TIMEOUT_SECONDS,
        on_receipt=lambda _: cluster.admin.seal_job(job_id),
        **options,
    )


@pytest.mark.parametrize("last_line", [b"1,2,M\xdcLLER,\n", None])
def test_invalid_ids_of_a_later_file_are_refused_before_the_upload(cluster, tmp_path, last_line):
    (tmp_path / "a.csv").write_text("x,y,id\n1,2,a\n")
    if last_line:
        (path := tmp_path / "b.csv").write_bytes(b"x,y,id,memo\n" + b"3,5,b,%b\n" % (b"m" * 999) * 5000 + last_line)
    else:
        pq.write_table(TABLE, path := tmp_path / "b.parquet")
    job_id = cluster.create_job(1, holders="", feature_names=["x", "y"])
    write_manifest(tmp_path, 1 + (5001 if last_line else len(TABLE)))
    with pytest.raises(InvalidInputError, match=rf"{path.name}: .*(UTF-8|\['id'\] are missing)"):
        run_night(cluster, job_id, [tmp_path / "a.csv", path], output_directory=tmp_path / "result", id_column="id")
    assert not cluster.clients["a"].list_uploads(job_id)


def test_single_use_stream_is_verified(cluster):
    result = run_night(cluster, cluster.create_job(1, holders=""), TABLE.to_reader())
    assert len(result.labels_) == len(TABLE)


@pytest.mark.parametrize("name", ["empty.csv", "new.csv"])
def test_part_that_is_written_during_the_upload_is_noticed(cluster, tmp_path, name):
    pq.write_table(TABLE, tmp_path / "a.parquet")
    (tmp_path / "empty.csv").touch()
    job_id, holder = cluster.create_job(1, holders=""), cluster.clients["a"]
    with pytest.raises(InvalidInputError, match=rf"{name}.* during the upload"):
        holder.upload(job_id, tmp_path, on_progress=lambda *_: (tmp_path / name).write_text("x,y\n1,2\n"))
    assert not holder.list_uploads(job_id)


def test_directory_in_place_of_an_output_file_is_refused_before_the_upload(cluster, tmp_path):
    (tmp_path / "labels.parquet").mkdir()
    job_id = cluster.create_job(1, holders="")
    with pytest.raises(CodedKMeansError, match=r"labels\.parquet is a directory"):
        run_night(cluster, job_id, TABLE, output_directory=tmp_path)
    assert not cluster.clients["a"].list_uploads(job_id)
