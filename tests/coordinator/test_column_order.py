"""Without feature_names, the tables of all holders must have the same columns in the same order."""

import pyarrow as pa
import pytest

from coded_kmeans.api.upload_requests import BeginUpload, CommitUpload, UploadPlan, UploadReceipt
from coded_kmeans.errors import InvalidInputError
from tests.coordinator.support import COORDINATOR, HOLDER_B, ROWS, start_cluster

MESSAGE = "names or order of the columns differ"


@pytest.fixture(scope="module")
def cluster():
    with start_cluster() as running_cluster:
        yield running_cluster


def create_table(holder, names):
    return pa.table({name: ROWS[holder][:, "xy".index(name.lower())] for name in names})


def test_first_table_fixes_the_columns_until_it_is_withdrawn(cluster):
    job_id, holder_a, holder_b = cluster.create_job(holders=""), cluster.clients["a"], cluster.clients["b"]
    holder_a.upload(job_id, create_table("a", "yx"), name="rows")
    for operation in (holder_b.check_upload, holder_b.upload):
        with pytest.raises(InvalidInputError, match=MESSAGE):
            operation(job_id, create_table("b", "xy"))
    holder_a.withdraw_upload(job_id, "rows")
    holder_b.upload(job_id, create_table("b", "xy"))
    holder_a.upload(job_id, create_table("a", "XY"))
    result = holder_a.download(cluster.finish_job(job_id))
    assert result.predict(create_table("a", "xy")).tolist() == result.labels_.tolist()
    with pytest.raises(InvalidInputError, match=MESSAGE):
        result.predict(create_table("a", "yx"))


def test_commit_is_refused_after_a_concurrent_upload_with_other_columns(cluster):
    job_id = cluster.create_job(holders="")
    upload = BeginUpload(job_id, "rows", len(ROWS["b"]), "f" * 32, column_digest="0" * 32)
    plan, _ = cluster.send_request(HOLDER_B, COORDINATOR, upload, UploadPlan)
    commit = CommitUpload(upload, (cluster.store_segment(HOLDER_B, job_id, plan),))
    cluster.clients["a"].upload(job_id, create_table("a", "xy"))
    with pytest.raises(InvalidInputError, match=MESSAGE):
        cluster.send_request(HOLDER_B, COORDINATOR, commit, UploadReceipt)
    cluster.finish_job(job_id, {"a": ROWS["a"]})


def test_feature_names_allow_any_order(cluster):
    job_id = cluster.create_job(holders="", feature_names=["x", "y"])
    cluster.clients["a"].upload(job_id, create_table("a", "yx"))
    cluster.clients["b"].upload(job_id, create_table("b", "xy"))
    cluster.finish_job(job_id)
