"""The job's feature transforms, from input units to the transformed units of bounds, centers and distances."""

import math
from collections.abc import Mapping, Sequence
from typing import Any, TypeAlias

import msgspec
import numpy as np
from numpy.typing import NDArray

from coded_kmeans.errors import InvalidInputError
from coded_kmeans.lloyd.logarithms import compute_arcsinh, compute_log1p
from coded_kmeans.lloyd.parameters import FeatureTransform, JobParameters
from coded_kmeans.lloyd.quantization import check_shape, format_position, remove_mask

TILE_VALUE_COUNT = 2**13
"""The temporary arrays of a function then stay in the L2 cache, and below the mmap threshold of malloc."""
_FUNCTIONS = {"log1p": compute_log1p, "arcsinh": compute_arcsinh}
_INVERSE_FUNCTIONS: dict[str, np.ufunc] = {"identity": np.positive, "log1p": np.expm1, "arcsinh": np.sinh}

_Entry: TypeAlias = FeatureTransform | Mapping[str, Any]
TransformTable: TypeAlias = Mapping[str, _Entry] | Mapping[int, _Entry] | Sequence[_Entry]
"""By feature name, by 0-based index if the features have no names, or one entry per feature."""


class RowTransformer:
    """Transforms consecutive chunks of one source. Without `transforms`, it returns each chunk as it is."""

    def __init__(self, transforms: Sequence[FeatureTransform], feature_names: Sequence[str], source_name: str) -> None:
        self._transforms, self._feature_names, self._source_name = transforms, feature_names, source_name
        self._offsets, self._scales, self._weights, self._null_values = (
            np.array([getattr(each, name) for each in transforms], np.float64).reshape(-1, 1)
            for name in ("offset", "scale", "weight", "null_value")
        )
        self._indexes_by_function = {
            function: [index for index, each in enumerate(transforms) if each.function == name]
            for name, function in _FUNCTIONS.items()
        }
        self._row_count = 0
        self.null_counts = np.zeros(len(transforms), np.int64)
        """The replaced nulls of each feature so far."""

    def transform_rows(self, rows: NDArray[Any]) -> NDArray[Any]:
        """NaN is a null. Raise InvalidInputError, without the value, unless every result is finite."""
        rows = remove_mask(rows, self._source_name)
        if not self._transforms:
            return rows
        check_shape(rows, len(self._transforms), self._source_name, self._row_count)
        columns = rows.T.astype(np.float64, order="C")
        if (is_null := np.isnan(columns)).any():
            np.copyto(columns, self._null_values, where=is_null)
            self.null_counts += np.count_nonzero(is_null, axis=1)
        if not (is_finite := np.isfinite(self.transform_columns(columns))).all():
            row_index, column_index = divmod(int(is_finite.T.argmin()), len(columns))
            name = self._feature_names[column_index] if self._feature_names else None
            position = format_position(self._source_name, self._row_count + row_index, column_index, name)
            cause = _describe_invalid_value(float(rows[row_index, column_index]), self._transforms[column_index])
            raise InvalidInputError(f"{position} is {cause}")
        self._row_count += len(rows)
        return columns.T

    def transform_columns(self, columns: NDArray[np.float64]) -> NDArray[np.float64]:
        """Overwrite and return `columns`, of shape (feature_count, row_count), without any check."""
        with np.errstate(all="ignore"):
            columns -= self._offsets
            columns /= self._scales
            for function, indexes in self._indexes_by_function.items():
                selected = np.ascontiguousarray(columns[indexes])
                values = selected.reshape(-1)
                for start in range(0, len(values), TILE_VALUE_COUNT):
                    values[start : start + TILE_VALUE_COUNT] = function(values[start : start + TILE_VALUE_COUNT])
                columns[indexes] = selected
            columns *= self._weights
        return columns


def find_nullable_indexes(transforms: Sequence[FeatureTransform]) -> set[int]:
    return {index for index, each in enumerate(transforms) if each.null_value is not None}


def invert_transforms(centers: NDArray[np.float64], transforms: Sequence[FeatureTransform]) -> NDArray[np.float64]:
    """Return `centers` in input units, for display: the last bits depend on the platform."""
    result = centers.copy()
    with np.errstate(over="ignore"):
        for index, each in enumerate(transforms):
            values = _INVERSE_FUNCTIONS[each.function](centers[:, index] / each.weight)
            result[:, index] = values * each.scale + each.offset
    return result


def have_same_units(first: Sequence[FeatureTransform], second: Sequence[FeatureTransform]) -> bool:
    """Return whether the centers of one job are valid in the other. `null_value` does not affect the units."""

    def list_changes(transforms: Sequence[FeatureTransform]) -> list[tuple[int, FeatureTransform]]:
        units = (msgspec.structs.replace(each, null_value=None) for each in transforms)
        return [(index, each) for index, each in enumerate(units) if each != FeatureTransform()]

    return list_changes(first) == list_changes(second)


def parse_transforms(
    table: TransformTable, feature_names: Sequence[str], feature_count: int
) -> tuple[FeatureTransform, ...]:
    """Return one valid transform per feature, or none if `table` changes no feature."""
    keys = list(feature_names or map(str, range(feature_count)))
    if isinstance(table, Mapping):
        entries = {str(key): entry for key, entry in table.items()}
    elif isinstance(table, list | tuple) and len(table) in (0, len(keys)):
        entries = dict(zip(keys, table, strict=False))
    else:
        raise InvalidInputError(f"transforms must be a table by feature or a list of {len(keys)} entries")
    transforms = {key: _parse_entry(key, entry) for key, entry in entries.items()}
    if unknown_keys := sorted(transforms.keys() - keys):
        expected = "in feature_names" if feature_names else f"indexes from 0 to {len(keys) - 1}, without feature_names"
        raise InvalidInputError(f"the keys of transforms must be {expected}, got {unknown_keys}")
    if set(transforms.values()) <= {FeatureTransform()}:
        return ()
    return tuple(transforms.get(key, FeatureTransform()) for key in keys)


def check_transforms(parameters: JobParameters) -> None:
    """Raise InvalidInputError for an invalid constant, or a `null_value` that is transformed to outside its bounds."""
    if not (transforms := parameters.transforms):
        return
    if len(transforms) != parameters.feature_count:
        raise InvalidInputError(f"transforms has {len(transforms)} entries for {parameters.feature_count} features")
    null_values = np.array([[each.null_value] for each in transforms], np.float64)
    results = RowTransformer(transforms, (), "null_value").transform_columns(null_values)[:, 0]
    keys = parameters.feature_names or map(str, range(len(transforms)))
    for key, transform, result, lower, upper in zip(
        keys, transforms, results, parameters.lower_bounds, parameters.upper_bounds, strict=True
    ):
        _check_constants(key, transform)
        if transform.null_value is not None and not lower <= result <= upper:
            raise InvalidInputError(
                f"transforms[{key!r}]: null_value {transform.null_value} is in input units and is transformed to "
                f"{result}, which is outside the bounds [{lower}, {upper}]"
            )


def _parse_entry(key: str, entry: object) -> FeatureTransform:
    if isinstance(entry, FeatureTransform):
        entry = msgspec.structs.asdict(entry)
    if not isinstance(entry, Mapping):
        raise InvalidInputError(
            f'transforms[{key!r}] must be a table such as {{ function = "log1p" }}, got {entry!r}; '
            "in job.toml, the job's other keys must precede [transforms]"
        )
    try:
        fields = {name: value.item() if isinstance(value, np.generic) else value for name, value in entry.items()}
        transform = msgspec.convert(fields, FeatureTransform)
    except msgspec.ValidationError as error:
        raise InvalidInputError(
            f"transforms[{key!r}]: {error}; expected the numbers offset, scale, weight and null_value, and a function "
            f"among {list(_INVERSE_FUNCTIONS)}"
        ) from None
    _check_constants(key, transform)
    return transform


def _check_constants(key: str, transform: FeatureTransform) -> None:
    for name, exclusive_minimum in (("offset", -math.inf), ("scale", 0), ("weight", 0), ("null_value", -math.inf)):
        if (value := getattr(transform, name)) is not None and not exclusive_minimum < value < math.inf:
            expected = "finite and positive" if exclusive_minimum == 0 else "finite"
            raise InvalidInputError(f"transforms[{key!r}]: {name} must be {expected}, got {value}")


def _describe_invalid_value(value: float, transform: FeatureTransform) -> str:
    if math.isnan(value):
        return "null or NaN, and the job's transforms have no null_value for that feature"
    if math.isinf(value):
        return "infinite"
    if transform.function == "log1p" and (value - transform.offset) / transform.scale <= -1:
        return (
            f"outside the domain of its log1p transform, which needs values above {transform.offset - transform.scale}"
        )
    return "too large for its transform, which overflows float64"
