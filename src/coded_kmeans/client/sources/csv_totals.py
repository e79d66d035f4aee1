"""Refusal of the lines of totals in one CSV file, by their labels and by their values."""

import numpy as np
import pyarrow as pa
from numpy.typing import NDArray

from coded_kmeans.client.sources.csv_records import RecordError
from coded_kmeans.client.sources.csv_values import Mask, match_fields

_TOTAL_LABELS = (
    r"(grand |sub[- ]?)?(totals?|totale|totaal|sum|suma|summe|somme)|(gesamt|zwischen|end)(summe|ergebnis)|(ins)?gesamt"
    r"|eindtotaal|totale? (g..?n..?rale?|geral|complessivo)"
)
"""Matched on bytes, so an accented letter has one or two."""
_LEADING_LABELS = rf"(.* )?({_TOTAL_LABELS}|ergebnis)([ :(].*)?"
_FIRST_COLUMN_LABELS = ["trailer", "footer", "average", "mean", "mittelwert", "count"]
"""In other columns, `Average` and `Trailer` are ordinary categories. So is `Total loss` after another text."""
_LABEL_STEMS = ["tota", "sum", "somme", "gesamt", "ergebnis", *_FIRST_COLUMN_LABELS]
"""Each label contains one. Searching a column for them is several times faster than matching its fields."""
_LABEL_PATTERN = r"(?i)^[\s*]*({})[\s*:]*$"
_ADVICE = "delete such lines, or pass --allow-totals (allow_totals of CsvFiles) if they are records"
TAIL_ROW_COUNT = 32
FOOTER_ROW_COUNT = 4
"""Other summaries, such as averages, may follow the totals."""
SUM_TOLERANCE = 1e-4
"""Relative. A spreadsheet adds the values before it rounds them."""
MINIMUM_SUM_RATIO = 4
"""One feature is sufficient evidence if its sum is this many times the largest value near the file's end."""


def find_labels(table: pa.Table, names: list[str], text_indexes: list[int]) -> dict[int, Mask]:
    """Return the rows with a label of totals, by text column. Columns without any may be omitted."""
    labels = {}
    for position, index in enumerate(text_indexes):
        data = b"".join(chunk.buffers()[2] for chunk in table[index].chunks).lower()
        if any(stem.encode() in data for stem in _LABEL_STEMS):
            alternatives = [_LEADING_LABELS, *([] if index else _FIRST_COLUMN_LABELS)]
            is_label = match_fields(table[index], _LABEL_PATTERN.format("|".join(alternatives)))
            is_empty = [match_fields(table[each], "^$") for each in text_indexes[:position] if names[each]]
            is_exact = match_fields(table[index], _LABEL_PATTERN.format(_TOTAL_LABELS))
            labels[index] = is_label & (np.all(is_empty, axis=0) | is_exact)
    return labels


class TotalsCheck:
    def __init__(self, names: list[str], feature_indexes: list[int]) -> None:
        self._names, self._sums = names, np.zeros(len(feature_indexes))
        self._head = self._tail = np.empty((0, len(feature_indexes)))
        self._data_indexes = set(range(min(feature_indexes), len(names)))
        """The columns after a feature that have had a label in every row, such as the currency `SUM`."""

    def check_labels(self, labels: dict[int, Mask]) -> None:
        positions = [
            (int(row_index), index)
            for index, mask in labels.items()
            for row_index in np.flatnonzero(mask & ~np.logical_and.accumulate(mask & (index in self._data_indexes)))[:1]
        ]
        for row_index, index in sorted(positions):
            raise RecordError(f"is labelled as a line of totals in column {self._names[index]!r}; {_ADVICE}", row_index)
        self._data_indexes &= {index for index, mask in labels.items() if mask.all()}

    @np.errstate(all="ignore")
    def add_rows(self, rows: NDArray[np.float64]) -> None:
        self._sums += np.nansum(rows, axis=0) if np.isnan(sums := rows.sum(axis=0)).any() else sums
        self._head = np.concatenate([self._head, rows[:1]])[:1]
        self._tail = np.concatenate([self._tail, rows[-TAIL_ROW_COUNT:]])[-TAIL_ROW_COUNT:]

    @np.errstate(all="ignore")
    def check_sums(self, row_count: int) -> None:
        """Refuse a last row that sums the preceding ones, or a first row that sums the others. Indexes are negative."""
        tail, sums = self._tail, self._sums
        candidates = [
            (index, tail[index], tail[:index], sums - np.nansum(tail[index:], axis=0))
            for index in range(-min(FOOTER_ROW_COUNT, row_count), 0)
        ]
        candidates += [(-row_count, row, tail[1 - row_count :], sums - row) for row in self._head]
        for index, row, other_rows, other_sums in candidates:
            is_equal = np.isclose(row, other_sums, SUM_TOLERANCE, 0)
            is_sum = is_equal & (row != 0) & ~np.isclose(other_rows, row, SUM_TOLERANCE, 0).any(axis=0)
            ratios = np.nan_to_num(abs(row) / np.nanmax(abs(other_rows), axis=0, initial=0), posinf=0)
            if (is_sum & ((is_equal | np.isnan(row)).all() | (ratios >= MINIMUM_SUM_RATIO))).any():
                raise RecordError(f"equals the sum of other rows, like a line of totals; {_ADVICE}", index)
