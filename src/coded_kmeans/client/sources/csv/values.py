"""Conversion of CSV feature fields to numbers, and the checks that an upload has one number format.

A field's value never depends on other fields: its point or comma is the decimal separator, unless the holder states
another. Blocks are therefore converted independently, and `UploadFormat` only accepts or refuses the result.
Fields and masks list a block's values feature after feature.
"""

from collections import Counter
from collections.abc import Sequence

import numpy as np
import pyarrow as pa
import pyarrow.compute as pc
from numpy.typing import NDArray

from coded_kmeans.client.sources.csv.context import CsvContext
from coded_kmeans.client.sources.csv.records import RecordError
from coded_kmeans.errors import InvalidInputError

NULL_MARKERS = ["", ".", "NA", "N/A", "n/a", "#N/A", "<NA>", "NULL", "null", "None", "\\N"]
TRUE_VALUES, FALSE_VALUES = ["True", "true", "TRUE", "T", "t"], ["False", "false", "FALSE", "F", "f"]
WORD_VALUES = dict.fromkeys(TRUE_VALUES, 1.0) | dict.fromkeys(FALSE_VALUES, 0.0) | dict.fromkeys(NULL_MARKERS)
SUFFICIENT_DECISIVE_COUNT = 10
"""Fewer values with an unambiguous decimal separator may be typing errors among values with thousands separators.
For the standard format, a point in a comma-delimited file, one such value is sufficient."""
REPEATED_HEADER_CAUSE = "repeats the header; pass concatenated files separately"
_FLOAT_PATTERN = r"(?i)^[-+]?((\d+\.?\d*|\.\d+)(e[-+]?\d+)?|inf|infinity|nan)$"
_SEPARATOR_NAMES = {".": "point", ",": "comma"}

Mask = NDArray[np.bool_]


def match_fields(fields: pa.Array, pattern: str) -> Mask:
    return np.asarray(pc.match_substring_regex(fields, pattern).fill_null(False))


def convert_features(
    batch: pa.RecordBatch, names: Sequence[str], context: CsvContext
) -> tuple[pa.RecordBatch, pa.Array]:
    """Convert the leading binary columns, `names`. Also return their fields, with null for a boolean or a null."""
    fields = pc.ascii_trim_whitespace(pa.concat_arrays(batch.columns[: len(names)]).view(pa.string()))
    word_indexes = pc.index_in(fields, pa.array(list(WORD_VALUES)))
    texts = fields = pc.if_else(word_indexes.is_null(), fields, None)
    if context.decimal_separator:
        decimal, other = ".," if context.decimal_separator == "point" else ",."
        separator = f"[{other}' \u00a0\u202f\u2019]"
        is_grouped = match_fields(fields, rf"^[-+]?[1-9]\d{{0,2}}({separator}\d{{3}})+([{decimal}]\d*)?$")
        ungrouped = pc.replace_substring_regex(fields.filter(is_grouped), separator, "")
        texts = pc.replace_with_mask(fields, is_grouped, ungrouped)
        if (is_invalid := _find_character(texts, other)).any():
            cause = f"has a {other!r} that is not a thousands separator, and the decimal separator is {decimal!r}"
            raise _locate_error(is_invalid, names, cause)
    if b"," in bytes(texts.buffers()[2]):
        texts = pc.replace_substring(texts, ",", ".")
    try:
        values = pc.coalesce(texts.cast(pa.float64()), pa.array(WORD_VALUES.values()).take(word_indexes))
    except pa.ArrowInvalid:  # Its message quotes the value, which is secret.
        is_invalid = np.asarray(texts.is_valid()) & ~match_fields(texts, _FLOAT_PATTERN)
        cause = f"is not a number such as -1234.5; remove units, and for thousands separators {context.format_advice}"
        if context.outcome_count and not is_invalid[: (len(names) - context.outcome_count) * len(batch)].any():
            cause = "is an outcome, and is not 0, 1, false or true"
        if (is_name := is_invalid & np.asarray(pc.is_in(fields, pa.array(names[-1:])))).any():
            is_invalid, cause = is_name, REPEATED_HEADER_CAUSE
        raise _locate_error(is_invalid, names, cause) from None
    columns = [values.slice(start, len(batch)) for start in range(0, len(values), len(batch))]
    return pa.record_batch(columns + batch.columns[len(names) :], batch.column_names), fields


class UploadFormat:
    """What the values of all CSV files of one upload have shown so far."""

    def __init__(self, context: CsvContext) -> None:
        self._context = context
        self._finished_names: set[str] = set()
        self._separator = {"point": ".", "comma": ",", None: ""}[context.decimal_separator]
        self._decisive_counts = np.full(1, SUFFICIENT_DECISIVE_COUNT if self._separator else 0)
        """By feature, like the other counts."""
        self._ambiguous_counts = self._integer_counts = np.zeros(1, np.int64)
        self._out_of_bounds_counts = np.zeros(1, np.int64)
        """The ambiguous values that would be outside the bounds with a thousands separator."""
        self._ambiguity_messages: dict[int, str] = {}
        self._row_counts: Counter[str] = Counter()
        self._has_kinds = np.zeros((2, 1, 1), bool)
        """Whether each feature has had a boolean, and whether it has had a number other than 0 and 1."""

    def get_decimal_point(self) -> str:
        return self._separator or "."

    def get_feature_types(self, data: bytes, feature_count: int) -> list[pa.DataType] | None:
        """Return types that fail on each separator that has to be counted, or None if such a separator is likely."""
        is_decided = np.broadcast_to(self._decisive_counts >= SUFFICIENT_DECISIVE_COUNT, feature_count)
        is_boolean = np.broadcast_to(self._has_kinds[0, :, 0], feature_count)
        is_integer = ~is_decided & ~is_boolean
        if (is_integer & (self._ambiguous_counts > self._integer_counts)).any():
            return None
        if is_integer.any() and any(letter in data and b"0" + letter in data for letter in (b"x", b"X")):
            return None  # pyarrow accepts hexadecimal integers.
        return [
            pa.int64() if is_integer[index] else pa.bool_() if is_boolean[index] else pa.float64()
            for index in range(feature_count)
        ]

    def add_block(
        self,
        source_name: str,
        first_row_index: int,
        rows: NDArray[np.float64],
        fields: pa.Array | None,
        names: Sequence[str],
        delimiter: str,
    ) -> None:
        """Refuse values that contradict earlier ones. `fields` is None for a block in the known format."""
        if first_row_index < self._row_counts[source_name]:  # The block is being read again.
            return
        if fields is not None or not self._has_kinds.any(axis=0).all():
            self._add_kinds(rows.T, fields, names)
        if (self._decisive_counts < SUFFICIENT_DECISIVE_COUNT).any():
            self._integer_counts = self._integer_counts + _count_integers(rows.T, fields)
        if fields is not None and not self._context.decimal_separator:
            self._add_separators(rows.T, fields, names, delimiter, source_name)
        self._row_counts[source_name] += len(rows)

    def _add_kinds(self, values: NDArray[np.float64], fields: pa.Array | None, names: Sequence[str]) -> None:
        is_word = np.zeros_like(values, bool) if fields is None else np.reshape(fields.is_null(), values.shape)
        kinds = np.array([is_word, (values != 0) & (values != 1)]) & ~np.isnan(values)
        if (has_kinds := self._has_kinds | kinds.any(axis=2, keepdims=True)).all(axis=0).any():
            has_boolean, has_number = self._has_kinds | np.logical_or.accumulate(kinds, axis=2)
            cause = "is not true or false in every row, nor a number in every row"
            raise _locate_error(has_boolean & has_number, names, cause)
        self._has_kinds = has_kinds

    def _add_separators(
        self, values: NDArray[np.float64], fields: pa.Array, names: Sequence[str], delimiter: str, source_name: str
    ) -> None:
        masks = {each: mask for each in ".," if (mask := _find_character(fields, each)).any()}
        if not masks:
            return
        separator = self._separator = self._separator or min(masks, key=lambda each: _find_first(masks[each], names))
        name, advice = _SEPARATOR_NAMES[separator], self._context.format_advice
        for other in masks.keys() - {separator}:
            cause = (
                f"has a {other!r}, unlike the decimal {name} of the first rows, so the format is ambiguous; {advice}"
            )
            raise _locate_error(masks[other], names, cause)
        if (self._decisive_counts >= SUFFICIENT_DECISIVE_COUNT).all():
            return
        is_ambiguous = match_fields(fields, r"^[-+]?[1-9]\d{0,2}[.,]\d{3}$").reshape(values.shape)
        cause = f"has the ambiguous form 1{separator}234, with a thousands separator or a decimal {name}; {advice}"
        for index in np.flatnonzero(is_ambiguous.any(axis=1) & (self._ambiguous_counts == 0)).tolist():
            error = RecordError(cause, int(is_ambiguous[index].argmax()), names[index])
            self._ambiguity_messages[index] = error.format_message(source_name, self._row_counts[source_name])
        self._ambiguous_counts = self._ambiguous_counts + is_ambiguous.sum(axis=1)
        weight = SUFFICIENT_DECISIVE_COUNT if (delimiter, separator) == (",", ".") else 1
        is_decisive = masks[separator].reshape(values.shape) & ~is_ambiguous
        self._decisive_counts = self._decisive_counts + weight * is_decisive.sum(axis=1)
        lower, upper = np.reshape(self._context.input_bounds, (2, -1, 1)) / 1000
        is_outside = is_ambiguous & ((values < lower) | (values > upper))
        self._out_of_bounds_counts = self._out_of_bounds_counts + is_outside.sum(axis=1)

    def finish_file(self, source_name: str) -> None:
        """After the last file, refuse a separator that neither values nor bounds show to be the decimal separator.

        Other features count only for a feature without integers, because `12.500` beside `980` has its own format.
        """
        self._finished_names.add(source_name)
        if len(self._finished_names) < len(self._context.source_names):
            return
        decisive_counts, ambiguous_counts = self._decisive_counts, self._ambiguous_counts
        is_bounded = 2 * self._out_of_bounds_counts > self._row_counts.total()
        is_decided = is_bounded | (decisive_counts >= np.minimum(ambiguous_counts, SUFFICIENT_DECISIVE_COUNT))
        if is_bounded.any() or decisive_counts.sum() >= min(ambiguous_counts.sum(), SUFFICIENT_DECISIVE_COUNT):
            is_decided = is_decided | (self._integer_counts == 0)
        for index, message in self._ambiguity_messages.items():
            if not is_decided[index]:
                raise InvalidInputError(message)
        self._decisive_counts = np.full(1, SUFFICIENT_DECISIVE_COUNT)


def _count_integers(values: NDArray[np.float64], fields: pa.Array | None) -> NDArray[np.int64]:
    """Without `fields`, the counts are right for the features that were parsed as integers."""
    is_integer = ~np.isnan(values) if fields is None else match_fields(fields, r"^[-+]?\d+$").reshape(values.shape)
    return np.asarray(is_integer.sum(axis=1))


def _find_character(fields: pa.Array, character: str) -> Mask:
    return np.asarray(pc.match_substring(fields, character).fill_null(False))


def _find_first(is_selected: Mask, names: Sequence[str]) -> tuple[int, int]:
    """Return the row index and the feature index of the first selected field."""
    return divmod(int(is_selected.reshape(len(names), -1).T.argmax()), len(names))


def _locate_error(is_invalid: Mask, names: Sequence[str], cause: str) -> RecordError:
    row_index, feature_index = _find_first(is_invalid, names)
    return RecordError(cause, row_index, names[feature_index])
