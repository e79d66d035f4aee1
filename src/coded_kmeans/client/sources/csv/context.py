"""The options of the CSV files of one upload. Importing this module does not import pyarrow."""

from collections.abc import Sequence
from dataclasses import dataclass, field
from typing import Literal, TypeAlias

import numpy as np
from numpy.typing import ArrayLike

UNBOUNDED = (-np.inf, np.inf)

DecimalSeparator: TypeAlias = Literal["point", "comma"]
Quoting: TypeAlias = Literal["doubled", "backslash", "none"]
"""How a quoted field escapes a quote. With `none`, no field is quoted."""


@dataclass
class CsvContext:
    """The options and the names of the CSV files that are read together."""

    decimal_separator: str | None = None
    allow_totals: bool = False
    input_bounds: ArrayLike = UNBOUNDED
    """The job's lower and upper bounds in input units. Each is a number, or one number per feature."""
    has_options: bool = True
    """False for a file of centers, which takes no options. A center may equal the sum of others."""
    empty_file_columns: dict[str, Sequence[str]] = field(default_factory=dict, kw_only=True)
    """By source name, the column names of the files that have only a header."""
    source_names: list[str] = field(default_factory=list)
    """The files that have been opened, in row order."""
    last_source_name: str | None = None
    """That of the upload's last file with rows, which may have another format or context."""
    delimiter: str | None = None
    quoting: Quoting | None = None
    has_record_count: bool = False
    """If set, a line that is wrongly read or skipped fails the comparison with that count."""
    outcome_count: int = 0
    """The last of the selected columns are outcomes."""

    @property
    def format_advice(self) -> str:
        advice = "state the format with --decimal-separator point or comma (decimal_separator of CsvFiles)"
        return advice if self.has_options else "use a .npy or .parquet file"
