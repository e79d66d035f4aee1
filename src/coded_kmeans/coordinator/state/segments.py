"""The keys and object names of an upload's segments."""

from collections.abc import Iterator

from coded_kmeans.api.config import ClusterConfig
from coded_kmeans.api.objects import compute_token, format_uploaded_name
from coded_kmeans.api.records import JobRecord
from coded_kmeans.net.interface import Identity


def iterate_segment_names(
    job: JobRecord, cluster: ClusterConfig, holder: str, upload_id: str, fingerprint: str, row_count: int
) -> Iterator[tuple[str, str]]:
    """Yield each segment's key, and its object name without the trailing encoding id."""
    for start in range(0, row_count, job.segment_row_count):
        key = compute_token(upload_id, fingerprint, row_count, start)
        byte_count = job.get_layout(cluster).count_segment_bytes(min(job.segment_row_count, row_count - start))
        yield key, format_uploaded_name(job.job_id, "rows", Identity("holder", holder), key, byte_count, encoding_id="")
