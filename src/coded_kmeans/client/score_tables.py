"""The scores of any rows under a downloaded result, as Arrow tables and as a Parquet file."""

from collections.abc import Iterable, Iterator
from contextlib import ExitStack
from pathlib import Path

import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq
from numpy.typing import NDArray

from coded_kmeans.client.center_estimates import Prediction
from coded_kmeans.client.output_directory import replace_files
from coded_kmeans.errors import InvalidInputError

SCORE_COLUMN_NAMES = ("label", "center_distance", "own_cluster_fraction", "is_center_estimated", "is_label_uncertain")


def create_score_tables(
    predictions: Iterable[Prediction],
    own_cluster_fractions: NDArray[np.float64],
    id_column: str | None,
    metadata: dict[str, str],
) -> Iterator[pa.Table]:
    if id_column in SCORE_COLUMN_NAMES:
        raise InvalidInputError(f"id_column must not be one of {SCORE_COLUMN_NAMES}")
    for block, labels, is_center_estimated, is_label_uncertain in predictions:
        values = labels, block.distances, own_cluster_fractions[labels], is_center_estimated, is_label_uncertain
        id_columns = {} if id_column is None else {id_column: block.ids}
        yield pa.table(id_columns | dict(zip(SCORE_COLUMN_NAMES, values, strict=True)), metadata=metadata)


def write_score_tables(tables: Iterable[pa.Table], path: Path) -> int:
    """Replace `path` after the last table, and return the row count."""
    row_count, writer = 0, None
    with replace_files(path.parent) as files, files.create_file(path.name) as file, ExitStack() as stack:
        for table in tables:
            writer = writer or stack.enter_context(
                pq.ParquetWriter(file, table.schema, use_dictionary=["label", "own_cluster_fraction"])
            )
            writer.write_table(table)
            row_count += len(table)
    return row_count
