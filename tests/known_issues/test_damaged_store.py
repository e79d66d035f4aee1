"""Damage to the metadata store that no comparison with the workers detects."""

import pytest
from msgspec.structs import replace

from coded_kmeans.api.records import Manifest, encode_record
from coded_kmeans.coordinator.state.catalog import format_manifest_key
from tests.simulation.recovery import start_recovery_cluster


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="journal/bugs/damaged-sequence-hides-upload.md")
def test_status_lists_every_upload_after_a_flipped_bit_in_a_recovered_manifest():
    with start_recovery_cluster() as cluster:
        job_id = cluster.create_job("ab")
        cluster.restart_coordinators(cluster.empty_store)
        cluster.finish_job(job_id, "ab")
        key, saved = format_manifest_key(job_id, "a", "rows"), cluster.save_store()
        manifest, entry = cluster.read_record(key, Manifest), saved["entries"][key]
        value = encode_record(replace(manifest, sequence=manifest.sequence ^ 1))
        saved["entries"][key] = type(entry)(key=key, value=value, revision=entry.revision)
        cluster.restart_coordinators(saved)
        assert len(cluster.get_status(job_id).uploads) == 2
