"""Uploads that release 0.2.0 left in their validation."""

import pytest

from coded_kmeans.api.objects import format_staged_name
from tests.simulation.recovery import start_recovery_cluster
from tests.simulation.test_validating_uploads import delay_validation


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="commitments changed the size in a staged share's name")
def test_staged_share_without_a_commitment_keeps_its_name():
    with start_recovery_cluster() as cluster, delay_validation(cluster, job_id := cluster.create_job()):
        progress = cluster.coordinators[0].service._context.view.jobs[job_id]
    (staging,), layout, encoding_id = progress.validating_stagings, progress.layout, "0" * 32
    byte_count = layout.count_segment_bytes(staging.segments[0][1])
    expected_name = format_staged_name(job_id, "b", byte_count, staging.format_segment_key(0), encoding_id)
    assert staging.format_staged_name(layout, 0, encoding_id) == expected_name
