"""The shapes of the text fields of CSV rows, which tell a footer or a labelled summary line from a record."""

from collections import Counter, defaultdict
from collections.abc import Iterable
from typing import NamedTuple, TypeAlias

import numpy as np
import pyarrow as pa
import pyarrow.compute as pc
from numpy.typing import NDArray

from coded_kmeans.client.sources.csv.values import NULL_MARKERS, Mask, match_fields

_TOTAL_LABELS = (
    "(sub-?|sous-)?(totals?|totale|totaal|sum|suma|summe|somme)|(gesamt|zwischen|end)?(summe|ergebnis)|(ins)?gesamt"
    "|eindtotaal"
)
_STATISTIC_LABELS = "trailer|footer|all|average|avg|mean|median|mittelwert|count|min|max|minimum|maximum|std"
_LABEL_PATTERN = rf"(?i)^[\s*]*((.* )?({_TOTAL_LABELS})([ :(].*)?|{_STATISTIC_LABELS})[\s*:.]*$"
_RESERVED_LABEL_PATTERN = (
    r"(?i)^[\s*]*(grand total|(sub|sous)[- ]?(totals?|totale|totaal)|(gesamt|zwischen|end)(summe|ergebnis)|insgesamt"
    r"|eindtotaal|totale? (g..?n..?rale?|geral|complessivo))[\s*:]*$"
)
"""Unlike `Total`, these name no merchant. Matched on bytes, so an accented letter has up to two."""
_MARGIN_PATTERN = "^All$"
"""What pandas calls a pivot table's last row."""
_INDEX_LABEL_PATTERN = rf"(?i)^\W*({_TOTAL_LABELS}|{_STATISTIC_LABELS})[\W\d]*$"
MINIMUM_INDEX_ROW_COUNT = 10
"""A column with this many values, all distinct, is an index, like that of a pivot table."""
MINIMUM_KEY_FRACTION = 0.9
_DIGIT, _UPPER, _LOWER, _SPACE, _OTHER, _NON_ASCII = 1, 2, 4, 8, 16, 32
_LETTER = _UPPER | _LOWER | _NON_ASCII
_CLASS_MASK = 255
_CHARACTERS = [bytes([code]) for code in range(256)]
_CLASSES = bytes(
    _DIGIT * each.isdigit() | _UPPER * each.isupper() | _LOWER * each.islower() | _SPACE * each.isspace() or _OTHER
    for each in _CHARACTERS[:128]
).ljust(256, bytes([_NON_ASCII]))
_INITIALS = np.array([each[0] << 8 if each.isalpha() else 0 for each in _CHARACTERS], np.uint16)

RowShape: TypeAlias = tuple[tuple[str, int], ...]
"""The column name and the shape of each text field. A shape's low byte has the field's character classes, and its high
byte has the first character, if that is a letter. An empty field and a null marker have the shape 0."""


class Texts(NamedTuple):
    shapes: NDArray[np.uint16]
    """By row and text column."""
    has_label: Mask
    has_reserved_label: Mask
    ends_in_margin: bool = False
    ends_in_index_label: bool = False
    ends_in_whole_label: bool = False
    """Whether a field of the last row is a label without other words."""


def describe_texts(table: pa.Table, text_indexes: list[int]) -> Texts:
    texts = Texts(
        np.zeros((len(table), len(text_indexes)), np.uint16, order="F"),
        np.zeros(len(table), bool),
        np.zeros(len(table), bool),
    )
    for shapes, index in zip(texts.shapes.T, text_indexes, strict=True):
        column = table[index].combine_chunks()
        offsets = np.frombuffer(column.buffers()[1], np.int32)[column.offset :][: len(column) + 1]
        if len(starts := offsets[:-1][is_filled := np.diff(offsets) > 0]):
            data = bytes(column.buffers()[2][: offsets[-1]])
            classes = np.bitwise_or.reduceat(np.frombuffer(data.translate(_CLASSES), np.uint8), starts)
            shapes[is_filled] = classes | _INITIALS[np.frombuffer(data, np.uint8)[starts]]
            shapes[np.asarray(pc.is_in(column, pa.array(NULL_MARKERS, column.type)))] = 0
            if (classes & (_UPPER | _LOWER)).any() and (has_label := match_fields(column, _LABEL_PATTERN)).any():
                texts.has_label[has_label] = True
                texts.has_reserved_label[match_fields(column, _RESERVED_LABEL_PATTERN)] = True
    columns = [table[index].cast(pa.binary()) for index in text_indexes if texts.has_label[-1]]
    label_columns = [column for column in columns if match_fields(column[-1:], _INDEX_LABEL_PATTERN)[0]]
    return texts._replace(
        ends_in_margin=any(match_fields(column[-1:], _MARGIN_PATTERN)[0] for column in columns),
        ends_in_index_label=any(len(each.unique()) == len(each) >= MINIMUM_INDEX_ROW_COUNT for each in label_columns),
        ends_in_whole_label=bool(label_columns),
    )


def _is_key(shape: int) -> bool:
    """Return whether a field may be an id or a date: it has a digit, and is not several words."""
    return bool(shape & _DIGIT) and not (shape & _SPACE and shape & _LETTER)


_IS_KEY_BY_CLASSES = np.array([_is_key(classes) for classes in range(_CLASS_MASK + 1)])


def has_key_column(shapes: NDArray[np.uint16]) -> bool:
    return bool(_IS_KEY_BY_CLASSES[remove_initials(shapes)].all(axis=0).any())


def find_keyless_rows(shapes: NDArray[np.uint16]) -> NDArray[np.intp]:
    """Return the indexes of the rows without an id or a date, if nearly all other rows have one."""
    is_key = _IS_KEY_BY_CLASSES[remove_initials(shapes)]
    is_key = is_key[:, is_key.mean(axis=0) >= MINIMUM_KEY_FRACTION]
    return np.flatnonzero(~is_key.any(axis=1) & bool(is_key.size))


def is_caption(row: RowShape) -> bool:
    """Return whether exactly one text field is filled, and is no id or date."""
    return [_is_key(shape) for _, shape in row if shape] == [False]


def remove_initials(shapes: NDArray[np.uint16]) -> NDArray[np.uint16]:
    return shapes & np.uint16(_CLASS_MASK)


class RecordShapes:
    """How many of an upload's records have each shape, by column name."""

    def __init__(self) -> None:
        self._counts: defaultdict[str, Counter[int]] = defaultdict(Counter)

    def add_rows(self, names: list[str], shapes: NDArray[np.uint16]) -> None:
        for name, column in zip(names, shapes.T, strict=True):
            values, counts = np.unique(column, return_counts=True)
            self._counts[name].update(dict(zip(values.tolist(), counts.tolist(), strict=True)))

    def add_counts(self, other: "RecordShapes") -> None:
        for name, counts in other._counts.items():
            self._counts[name].update(counts)

    def remove_rows(self, rows: Iterable[RowShape]) -> None:
        for name, shape in (field for row in rows for field in row):
            self._counts[name] -= Counter([shape])

    def _list_classes(self, name: str) -> set[int]:
        return {shape & _CLASS_MASK for shape in self._counts[name]}

    def select_keys(self, row: RowShape) -> RowShape:
        """Return the fields in columns of ids or dates, whose values all have digits and are not several words."""
        return tuple(
            (name, shape) for name, shape in row if (classes := self._list_classes(name)) and all(map(_is_key, classes))
        )

    def has_new_classes(self, row: RowShape) -> bool:
        """Return whether a field has a set of character classes that no record has in its column."""
        return any(self._counts[name] and shape & _CLASS_MASK not in self._list_classes(name) for name, shape in row)

    def has_new_letters(self, row: RowShape) -> bool:
        """Return whether a field has a class of letters that occurs in no record in its column."""
        return any(
            shape & letter_class and not any(each & letter_class for each in self._counts[name])
            for name, shape in row
            for letter_class in (_UPPER, _LOWER, _NON_ASCII)
        )

    def has_other_record_type(self, row: RowShape) -> bool:
        """Return whether a field differs from the only shape of its column, as `T` differs from `D`."""
        columns = [(self._counts[name], shape) for name, shape in row]
        return any(len(counts) == 1 and counts.total() > 1 and shape not in counts for counts, shape in columns)

    def lacks_keys(self, row: RowShape) -> bool:
        return bool(keys := self.select_keys(row)) and not any(_is_key(shape) for _, shape in keys)

    def has_only_one_text(self, row: RowShape) -> bool:
        """Return whether all other fields are empty, including one that no record leaves empty."""
        empty_fields = tuple(field for field in row if not field[1])
        return len(empty_fields) == len(row) - 1 and self.has_new_classes(empty_fields)
