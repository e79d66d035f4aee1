"""The scores of any rows under a downloaded result, as Arrow tables and as a Parquet file."""

from collections.abc import Iterable, Iterator, Mapping
from contextlib import ExitStack
from pathlib import Path
from types import MappingProxyType

import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq
from numpy.typing import NDArray

from coded_kmeans.client.center_estimates import Prediction
from coded_kmeans.client.output_directory import replace_files
from coded_kmeans.errors import InvalidInputError

SCORE_COLUMN_NAMES = ("label", "center_distance", "own_cluster_fraction", "is_center_estimated", "is_label_uncertain")


def select_rates(pooled_rates: Mapping[str, NDArray[np.float64]], labels: NDArray[np.int32]) -> dict[str, pa.Array]:
    """Return each column of `pooled_rates` by row. A cluster without a rate gives a null."""
    return {name: pa.array(rates[labels], from_pandas=True) for name, rates in pooled_rates.items()}


def create_score_tables(
    predictions: Iterable[Prediction],
    own_cluster_fractions: NDArray[np.float64],
    id_column: str | None,
    metadata: dict[str, str],
    pooled_rates: Mapping[str, NDArray[np.float64]] = MappingProxyType({}),
) -> Iterator[pa.Table]:
    if id_column in SCORE_COLUMN_NAMES:
        raise InvalidInputError(f"id_column must not be one of {SCORE_COLUMN_NAMES}")
    for block, labels, is_center_estimated, is_label_uncertain in predictions:
        values = labels, block.distances, own_cluster_fractions[labels], is_center_estimated, is_label_uncertain
        id_columns = {} if id_column is None else {id_column: block.ids}
        columns = id_columns | dict(zip(SCORE_COLUMN_NAMES, values, strict=True))
        yield pa.table(columns | select_rates(pooled_rates, labels), metadata=metadata)


def write_score_tables(tables: Iterable[pa.Table], path: Path, rate_names: Iterable[str] = ()) -> int:
    """Replace `path` after the last table, and return the row count."""
    row_count, writer = 0, None
    with replace_files(path.parent) as files, files.create_file(path.name) as file, ExitStack() as stack:
        for table in tables:
            writer = writer or stack.enter_context(
                pq.ParquetWriter(file, table.schema, use_dictionary=["label", "own_cluster_fraction", *rate_names])
            )
            writer.write_table(table)
            row_count += len(table)
    return row_count
