"""The limits on the size of a job's uploads, which the coordinator and `plan` share."""

from coded_kmeans.errors import InvalidInputError
from coded_kmeans.lloyd.layout import ShareLayout
from coded_kmeans.planning.sizing import count_batches

MAXIMUM_UPLOAD_SEGMENTS = 4096
"""Keeps a manifest within one metadata value."""


def bound_batch_count(
    layout: ShareLayout, group_count: int, row_count: int, upload_count: int, segment_row_count: int, block_limit: int
) -> int:
    """Return an upper bound for the largest batches of `plan_batches`. Each upload pads a block, each group a batch."""
    block_count = layout.count_blocks(row_count) + upload_count - 1
    return count_batches(block_count, layout.count_blocks(segment_row_count), block_limit) + group_count - 1


def check_upload_rows(row_count: int, segment_row_count: int) -> None:
    if row_count > (row_limit := MAXIMUM_UPLOAD_SEGMENTS * segment_row_count):
        raise InvalidInputError(
            f"one upload to this job is limited to {row_limit} rows, and this one has {row_count}; "
            "split it into several, or raise the workers' memory budget"
        )
