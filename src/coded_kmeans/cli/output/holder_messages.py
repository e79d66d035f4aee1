"""What a holder's commands print about an upload and a download."""

import sys
from pathlib import Path
from typing import TYPE_CHECKING

from coded_kmeans.cli.output.formatting import announce_withheld_clusters, format_value

if TYPE_CHECKING:
    from coded_kmeans.api.upload_requests import UploadReceipt
    from coded_kmeans.client.result import Result


def describe_receipt(receipt: "UploadReceipt") -> str:
    clipping = f"; clipped {receipt.clipped_value_count} values" if receipt.clipped_value_count else ""
    nulls = f"; replaced {receipt.null_value_count} nulls" if receipt.null_value_count else ""
    return f"Saved {receipt.row_count} rows of holder {receipt.holder} as {format_value(receipt.name)}{clipping}{nulls}"


def print_verification(result: "Result", upload_name: str) -> None:
    labels = result.labels_by_upload[upload_name]
    unchecked_count = sum(int((labels == index).sum()) for index in result.withheld_clusters)
    remark = f"; {unchecked_count} more name a withheld center and cannot be checked" if unchecked_count else ""
    print(f"Verified {len(labels) - unchecked_count} labels of upload {format_value(upload_name)}{remark}")


def print_saved_result(result: "Result", output_directory: Path) -> None:
    from coded_kmeans.client.result import describe_duplicate_clusters
    from coded_kmeans.client.saved_result import ESTIMATES_NAME

    announce_withheld_clusters(result.withheld_clusters, result.is_final)
    if result.statistics_by_upload:
        path = format_value(output_directory / ESTIMATES_NAME)
        print(f"{path} describes this holder's rows for `score`. Do not share it.", file=sys.stderr)
    if duplicate_clusters := result.duplicate_clusters:
        print(describe_duplicate_clusters(duplicate_clusters), file=sys.stderr)
    finality = "final" if result.is_final else "not final"
    print(f"Saved iteration {result.iteration} ({finality}) of job {result.job_id} to {format_value(output_directory)}")
