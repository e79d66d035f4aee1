"""The object names of an upload's validated segments."""

from collections.abc import Iterator

from coded_kmeans.api.objects import compute_token, format_uploaded_name
from coded_kmeans.lloyd.layout import ShareLayout
from coded_kmeans.net.interface import Identity


def iterate_segment_prefixes(
    job_id: str,
    layout: ShareLayout,
    segment_row_count: int,
    holder: str,
    upload_id: str,
    fingerprint: str,
    row_count: int,
) -> Iterator[str]:
    """Yield each segment's object name without the last part, which identifies the encoding."""
    for start in range(0, row_count, segment_row_count):
        key = compute_token(upload_id, fingerprint, row_count, start)
        byte_count = layout.count_segment_bytes(min(segment_row_count, row_count - start))
        yield format_uploaded_name(job_id, "rows", Identity("holder", holder), key, byte_count, encoding_id="")
