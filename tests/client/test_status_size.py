"""The largest status that the limits allow fits in one frame, also at the end of a page of the job list."""

from unittest import mock

import msgspec

from coded_kmeans.api.records import JobRecord, Manifest
from coded_kmeans.api.requests import Segment
from coded_kmeans.api.upload_requests import UnfinishedUpload
from coded_kmeans.coordinator.handlers import job_queries
from coded_kmeans.coordinator.handlers.admission import MAXIMUM_UNFINISHED_COUNT, UPLOAD_CAPACITY
from coded_kmeans.coordinator.state.progress import JobProgress
from coded_kmeans.lloyd.limits import MAX_FEATURE_COUNT, MAX_FEATURE_NAME_BYTES
from coded_kmeans.lloyd.parameters import JobParameters
from coded_kmeans.net.interface import MAXIMUM_HEADER_BYTES, Identity

HOLDER_COUNT = 1024
"""A holder's first upload is admitted beyond UPLOAD_CAPACITY."""
LONGEST_NAME = "\U0010ffff" * 255


def test_largest_status_fits_in_a_frame(service, monkeypatch):
    upload_count, holder, bounds = UPLOAD_CAPACITY + HOLDER_COUNT, "h" * 64, (0.1,) * MAX_FEATURE_COUNT
    parameters = JobParameters(
        cluster_count=1,
        iteration_count=1,
        precision_bits=1,
        lower_bounds=bounds,
        upper_bounds=bounds,
        feature_names=("f" * (MAX_FEATURE_NAME_BYTES // MAX_FEATURE_COUNT),) * MAX_FEATURE_COUNT,
    )
    job = JobRecord(
        job_id="0" * 16,
        parameters=parameters,
        initial_centers=(),
        segment_row_count=1,
        batch_block_limit=1,
        cutoff=None,
        created_at=0.0,
        state="failed",
        reason="inconsistent shares",
        required_holders=tuple(f"{index:064}" for index in range(HOLDER_COUNT)),
        suspect_sequences=tuple(range(upload_count)),
    )
    segments = (Segment("", 0, 2**40),)
    manifests = tuple(
        Manifest(holder=holder, name=LONGEST_NAME, sequence=index, fingerprint="", segments=segments)
        for index in range(upload_count)
    )
    unfinished = (UnfinishedUpload("0" * 32, holder, LONGEST_NAME, 2**40, "validating"),)
    unfinished *= HOLDER_COUNT * MAXIMUM_UNFINISHED_COUNT
    monkeypatch.setattr(job_queries, "list_unfinished_uploads", lambda *_: unfinished)
    progress = JobProgress(service.cluster, job, 1, manifests, (), {})
    queries = job_queries.JobQueries(mock.Mock(lost_objects=set()), mock.Mock())
    status = queries.describe_job(Identity("admin", "admin"), progress)
    assert len(status.uploads) == upload_count
    assert len(msgspec.msgpack.encode(status)) + job_queries.PAGE_BYTES < MAXIMUM_HEADER_BYTES
