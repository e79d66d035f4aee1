"""Conversion of CSV feature fields to numbers, and the checks that an upload has one number format.

A field's value never depends on other fields: its point or comma is the decimal separator, unless the holder states
another. Blocks are therefore converted independently, and `UploadFormat` only accepts or refuses the result.
"""

from collections import Counter
from collections.abc import Sequence
from typing import NamedTuple

import numpy as np
import pyarrow as pa
import pyarrow.compute as pc
from numpy.typing import NDArray

from coded_kmeans.client.sources.csv_records import RecordError
from coded_kmeans.errors import InvalidInputError

NULL_MARKERS = ["", ".", "NA", "N/A", "n/a", "#N/A", "<NA>", "NULL", "null", "None", "\\N"]
BOOLEAN_VALUES = dict.fromkeys(["True", "true", "TRUE", "T", "t"], 1.0)
BOOLEAN_VALUES |= dict.fromkeys(["False", "false", "FALSE", "F", "f"], 0.0)
WORD_VALUES = BOOLEAN_VALUES | dict.fromkeys(NULL_MARKERS, np.nan)
SUFFICIENT_DECISIVE_COUNT = 10
"""Fewer values with an unambiguous decimal separator may be typing errors among values with thousands separators."""
_FLOAT_PATTERN = r"(?i)^[-+]?((\d+\.?\d*|\.\d+)(e[-+]?\d+)?|inf|infinity|nan)$"
_SEPARATOR_NAMES = {".": "point", ",": "comma"}
_ADVICE = "state the format with --decimal-separator point or comma (decimal_separator of CsvFiles)"


class Values(NamedTuple):
    """The features of one block."""

    columns: list[pa.Array]
    first_kind_indexes: NDArray[np.intp]
    """For each feature, the first row with a boolean, and below it the first with a number other than 0 or 1, or -1."""
    fields: pa.Array = None
    """The text of the numbers, column after column."""
    separators: str = ""
    """The points and commas in `fields`, each at most once. It may be empty once the separator is known."""


def create_values(numbers: pa.Array, is_boolean: NDArray[np.bool_], feature_count: int) -> Values:
    """Both arrays have the features one after another."""
    row_count, array = len(numbers) // feature_count, np.asarray(numbers)
    kinds = np.reshape([is_boolean, (array < 0) | (array > 0) & (array != 1)], (2, feature_count, row_count))
    columns = [numbers.slice(start, row_count) for start in range(0, len(numbers), row_count)]
    return Values(columns, np.where(kinds.any(axis=2), kinds.argmax(axis=2), -1))


def concatenate_fields(columns: Sequence[pa.ChunkedArray]) -> pa.Array:
    """Return the fields of the binary `columns` as strings without padding, column after column."""
    fields = pa.concat_arrays([chunk for column in columns for chunk in column.chunks]).view(pa.string())
    return pc.ascii_trim(fields, " \t") if _find_characters(fields, " \t") else fields


def convert_fields(fields: pa.Array, names: Sequence[str], decimal_separator: str | None) -> Values:
    """Convert the result of `concatenate_fields` for the columns `names`."""
    word_indexes, word_values = _find_words(fields)
    is_word = np.zeros(len(fields), bool)
    if len(word_indexes):
        is_word[word_indexes] = True
        fields = fields.take(pa.array(np.arange(len(fields)), mask=is_word))  # Unlike if_else, it drops their bytes.
    if decimal_separator:
        fields = _remove_thousands_separators(fields, names, decimal_separator)
    separators = _find_characters(fields, ".,")
    texts = _replace_commas(fields) if "," in separators else fields
    try:
        numbers = texts.cast(pa.float64()).to_numpy(zero_copy_only=False, writable=True)
    except pa.ArrowInvalid:  # Its message quotes the value, which is secret.
        is_invalid = pc.invert(pc.match_substring_regex(texts, _FLOAT_PATTERN))
        cause = f"is not a number such as -1234.5; remove units, and for thousands separators {_ADVICE}"
        if pc.any(is_name := pc.and_(is_invalid, pc.equal(fields, names[-1]))).as_py():
            is_invalid, cause = is_name, "repeats the header; pass concatenated files separately"
        raise _locate_error(is_invalid, names, cause) from None
    numbers[word_indexes] = word_values
    is_null = is_word & np.isnan(numbers)
    values = create_values(pa.array(numbers, mask=is_null if is_null.any() else None), is_word ^ is_null, len(names))
    return values._replace(fields=fields, separators="" if decimal_separator else separators)


class UploadFormat:
    """What the values of all CSV files of one upload have shown so far."""

    def __init__(self) -> None:
        self.unread_names: set[str] = set()
        self._separator = ""
        self._ambiguous_count = self._decisive_count = 0
        self._examined_row_counts: Counter[str] = Counter()
        self._first_ambiguous_position = ""
        self._has_kinds = np.zeros((2, 1), bool)

    @property
    def has_values(self) -> bool:
        return bool(self._examined_row_counts)

    def get_decimal_point(self, delimiter: str) -> str:
        """Return the decimal separator of a file with `delimiter`, or "" if its values still have to be counted."""
        is_standard = (delimiter, self._separator) == (",", ".")
        return self._separator if is_standard or self._decisive_count >= SUFFICIENT_DECISIVE_COUNT else ""

    def get_boolean_indexes(self) -> list[int]:
        return list(map(int, np.flatnonzero(self._has_kinds[0])))

    def add_values(
        self, source_name: str, values: Values, names: Sequence[str], delimiter: str, first_row_index: int
    ) -> None:
        """Refuse values that contradict the upload's other values. A block that is read again is not counted again."""
        if first_row_index < self._examined_row_counts[source_name]:
            return
        self._has_kinds = self._has_kinds | (values.first_kind_indexes >= 0)
        for index in np.flatnonzero(self._has_kinds.all(axis=0)).tolist():
            cause = "is not true or false in every row, nor a number in every row"
            raise RecordError(f", column {names[index]!r} {cause}", int(values.first_kind_indexes[:, index].max()))
        if values.separators:
            self._add_separators(source_name, values, names, delimiter, first_row_index)
        self._examined_row_counts[source_name] += len(values.columns[0])

    def _add_separators(
        self, source_name: str, values: Values, names: Sequence[str], delimiter: str, first_row_index: int
    ) -> None:
        self._separator = self._separator or min(
            values.separators, key=lambda each: _find_first_field(pc.match_substring(values.fields, each), names)
        )
        if other := values.separators.replace(self._separator, ""):
            cause = (
                f"has a {_SEPARATOR_NAMES[other]}, unlike the decimal {_SEPARATOR_NAMES[self._separator]} of the first "
                f"rows of the upload, so it is ambiguous which is a thousands separator; {_ADVICE}"
            )
            raise _locate_error(pc.match_substring(values.fields, other), names, cause)
        if not self.get_decimal_point(delimiter):
            is_ambiguous = pc.match_substring_regex(values.fields, r"^[-+]?[1-9]\d{0,2}[.,]\d{3}$")
            separator_count = pc.match_substring(values.fields, self._separator).true_count
            self._ambiguous_count += is_ambiguous.true_count
            self._decisive_count += separator_count - is_ambiguous.true_count
            if is_ambiguous.true_count and not self._first_ambiguous_position:
                row_index, name = _find_first_field(is_ambiguous, names)
                self._first_ambiguous_position = (
                    f"{source_name}: row {first_row_index + row_index} (0-based index), column {name!r}"
                )

    def finish_file(self, source_name: str) -> None:
        """After the last file, refuse a separator that too few values show to be the decimal separator."""
        self.unread_names.discard(source_name)
        required_count = min(self._ambiguous_count, SUFFICIENT_DECISIVE_COUNT)
        if not self.unread_names and self._decisive_count < required_count:
            raise InvalidInputError(
                f"{self._first_ambiguous_position} has the ambiguous form 1{self._separator}234, with a thousands "
                f"separator or a decimal {_SEPARATOR_NAMES[self._separator]}; {_ADVICE}"
            )


def _get_buffers(fields: pa.Array) -> tuple[NDArray[np.int32], NDArray[np.uint8]]:
    """Return the offsets and bytes of a string array that is not a slice."""
    offsets = np.frombuffer(fields.buffers()[1], np.int32, len(fields) + 1)
    return offsets, np.frombuffer(fields.buffers()[2], np.uint8, offsets[-1])


def _find_characters(fields: pa.Array, characters: str) -> str:
    data = _get_buffers(fields)[1]
    return "".join(character for character in characters if (data == ord(character)).any())


def _find_words(fields: pa.Array) -> tuple[NDArray[np.intp], NDArray[np.float64]]:
    """Return the indexes and values of the fields in WORD_VALUES. No field that ends in a digit needs a lookup."""
    offsets, data = _get_buffers(fields)
    is_candidate = offsets[1:] == offsets[:-1]
    if len(data):
        is_candidate |= data.take(offsets[1:] - 1) - ord("0") > 9
    indexes = np.flatnonzero(is_candidate)
    codes = pc.index_in(fields.take(indexes), pa.array(list(WORD_VALUES))).fill_null(-1).to_numpy()
    return indexes[codes >= 0], np.array(list(WORD_VALUES.values()))[codes[codes >= 0]]


def _replace_commas(fields: pa.Array) -> pa.Array:
    data = _get_buffers(fields)[1]
    data = data + (data == ord(",")) * np.uint8(ord(".") - ord(","))
    return pa.Array.from_buffers(pa.string(), len(fields), [*fields.buffers()[:2], pa.py_buffer(data)])


def _remove_thousands_separators(fields: pa.Array, names: Sequence[str], decimal_separator: str) -> pa.Array:
    decimal, other = (".", ",") if decimal_separator == "point" else (",", ".")
    separator = f"[{other}' \u00a0\u202f\u2019]"
    is_grouped = pc.match_substring_regex(fields, rf"^[-+]?[1-9]\d{{0,2}}({separator}\d{{3}})+([{decimal}]\d*)?$")
    ungrouped = pc.replace_substring_regex(fields.filter(is_grouped), separator, "")
    fields = pc.replace_with_mask(fields, is_grouped, ungrouped)
    if _find_characters(fields, other):
        cause = f"has a {other!r} that is not a thousands separator, and the decimal separator is a {decimal_separator}"
        raise _locate_error(pc.match_substring(fields, other), names, cause)
    return fields


def _find_first_field(is_selected: pa.Array, names: Sequence[str]) -> tuple[int, str]:
    """Return the row index and column name of the first selected field in file order."""
    mask = is_selected.fill_null(False).to_numpy(zero_copy_only=False).reshape(len(names), -1)
    row_index, column_index = divmod(int(mask.T.argmax()), len(names))
    return row_index, names[column_index]


def _locate_error(is_invalid: pa.Array, names: Sequence[str], cause: str) -> RecordError:
    row_index, name = _find_first_field(is_invalid, names)
    return RecordError(f", column {name!r} {cause}", row_index)
