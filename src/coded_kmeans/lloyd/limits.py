"""Checks that exclude overflow for every input that a job's parameters allow."""

import sys

from coded_kmeans.coding.group import GroupParameters
from coded_kmeans.errors import InvalidInputError
from coded_kmeans.fields.prime import PRIME_BITS
from coded_kmeans.lloyd.parameters import JobParameters
from coded_kmeans.lloyd.seeding.plan import RESEEDING_DISTANCE_COUNT
from coded_kmeans.lloyd.transforms import check_transforms, have_same_units

MIN_GUARD_BITS = 1
MAX_CLUSTER_COUNT = 1024
MAX_FEATURE_COUNT = 4096
MAX_CENTER_VALUE_COUNT = 65536
MAX_ITERATION_COUNT = 1000
MAX_MINIMUM_CLUSTER_SIZE = 2**31 - 1
MAX_EXPECTED_ROW_COUNT = 10**12
MAX_SEED = 2**63 - 1
MAX_FEATURE_NAME_BYTES = 2**17
MAX_OUTCOME_COUNT = 8
MAX_OUTCOME_NAME_LENGTH = 100
MIN_STATISTICS_EPSILON, MAX_STATISTICS_EPSILON = 0.01, 10.0
MAX_BOUND_MAGNITUDE = 1e300
"""Keeps feature ranges and dequantized centers finite in float64."""
COORDINATE_PARAMETER_NAMES = "feature_count", "feature_names", "precision_bits", "lower_bounds", "upper_bounds"


def check_parameters(parameters: JobParameters) -> None:
    """Raise InvalidInputError if no group could run a job with `parameters`."""
    for name, value, maximum in (
        ("cluster_count", parameters.cluster_count, MAX_CLUSTER_COUNT),
        ("feature_count", parameters.feature_count, MAX_FEATURE_COUNT),
        ("iteration_count", parameters.iteration_count, MAX_ITERATION_COUNT),
        ("minimum_cluster_size", parameters.minimum_cluster_size, MAX_MINIMUM_CLUSTER_SIZE),
        ("minimum_release_size", parameters.minimum_release_size, MAX_MINIMUM_CLUSTER_SIZE),
        ("expected_row_count", parameters.expected_row_count, MAX_EXPECTED_ROW_COUNT),
    ):
        if value is not None and not 1 <= value <= maximum:
            raise InvalidInputError(f"{name} must be between 1 and {maximum}, got {value}")
    if parameters.cluster_count * parameters.feature_count > MAX_CENTER_VALUE_COUNT:
        raise InvalidInputError(
            f"cluster_count * feature_count must be at most {MAX_CENTER_VALUE_COUNT}, got "
            f"{parameters.cluster_count} * {parameters.feature_count}: "
            f"use cluster_count <= {MAX_CENTER_VALUE_COUNT // parameters.feature_count}"
        )
    if not 0 <= parameters.maximum_clipped_fraction <= 1:
        raise InvalidInputError(
            f"maximum_clipped_fraction must be between 0 and 1, got {parameters.maximum_clipped_fraction}"
        )
    if not 0 <= parameters.seed <= MAX_SEED:
        raise InvalidInputError(f"seed must be between 0 and {MAX_SEED}, got {parameters.seed}")
    if parameters.precision_bits < 1:
        raise InvalidInputError(f"precision_bits must be at least 1, got {parameters.precision_bits}")
    _check_distance_bits(parameters, MIN_GUARD_BITS, "the lowest privacy threshold")
    _check_bounds(parameters)
    _check_feature_names(parameters)
    _check_outcomes(parameters)
    check_transforms(parameters)


def check_job_limits(parameters: JobParameters, group: GroupParameters, row_count: int) -> None:
    """Raise InvalidInputError if an intermediate value could overflow on `group` with `row_count` rows in total."""
    threshold_description = f"privacy threshold {group.privacy_threshold}"
    if parameters.feature_count >= 1:  # Before check_parameters, whose suggested precision ignores the group.
        _check_distance_bits(parameters, group.guard_bits, threshold_description)
    check_parameters(parameters)
    division_bits = parameters.get_division_bits(row_count)
    excess_bits = division_bits + group.guard_bits - PRIME_BITS
    if excess_bits > 0:
        advice = f"use at most {(1 << row_count.bit_length() - excess_bits) - 1} rows"
        if excess_bits < parameters.precision_bits:
            advice += f" or precision_bits <= {parameters.precision_bits - excess_bits}"
        raise InvalidInputError(
            f"cluster sums would overflow the {PRIME_BITS}-bit field: {row_count} rows at precision_bits "
            f"{parameters.precision_bits} need {division_bits} bits, plus {group.guard_bits} guard bits "
            f"for {threshold_description}; {advice}"
        )


def check_same_coordinates(parameters: JobParameters, source: JobParameters, source_name: str) -> None:
    """Raise InvalidInputError unless the quantized centers of a job with `source` mean the same under `parameters`."""
    cluster_count, source_count = parameters.cluster_count, source.cluster_count
    if cluster_count < source_count:
        raise InvalidInputError(
            f"initial_centers_from_job: cluster_count is {cluster_count}, but {source_count} in {source_name}; "
            "use at least that value, or start from k-means++"
        )
    if cluster_count - source_count > (limit := RESEEDING_DISTANCE_COUNT // cluster_count // 2):  # Half of the sample.
        raise InvalidInputError(
            f"initial_centers_from_job: a warm start with cluster_count {cluster_count} adds at most {limit} clusters, "
            f"but {source_name} has {source_count}; raise it over several jobs, or start from k-means++"
        )
    for name in COORDINATE_PARAMETER_NAMES:
        value, expected = getattr(parameters, name), getattr(source, name)
        if value == expected:
            continue
        if isinstance(value, tuple) and len(value) == len(expected):
            index = next(index for index in range(len(value)) if value[index] != expected[index])
            name, value, expected = f"{name}[{index}]", value[index], expected[index]
        elif isinstance(value, tuple):
            value, expected = ("set" if each else "not set" for each in (value, expected))
        raise InvalidInputError(
            f"initial_centers_from_job: {name} is {value}, but {expected} in {source_name}; "
            "use the same value, or start from k-means++"
        )
    if not have_same_units(parameters.transforms, source.transforms):
        raise InvalidInputError(
            f"initial_centers_from_job: transforms differ from those in {source_name}; "
            "use the same ones, or start from k-means++"
        )


def _check_distance_bits(parameters: JobParameters, guard_bits: int, threshold_description: str) -> None:
    excess_bits = parameters.distance_bits + guard_bits - PRIME_BITS
    if excess_bits > 0:
        raise InvalidInputError(
            f"squared distances would overflow the {PRIME_BITS}-bit field: feature_count {parameters.feature_count} "
            f"at precision_bits {parameters.precision_bits} needs {parameters.distance_bits} bits, "
            f"plus {guard_bits} for the guard bits of {threshold_description}; "
            f"use precision_bits <= {parameters.precision_bits - (excess_bits + 1) // 2}"
        )


def _are_column_names(names: tuple[str, ...]) -> bool:
    is_distinct = len(set(map(str.casefold, names))) == len(names)
    return is_distinct and all(name and name.isprintable() and name == name.strip() for name in names)


def _check_outcomes(parameters: JobParameters) -> None:
    names, epsilon = parameters.outcome_names, parameters.statistics_epsilon
    if not MIN_STATISTICS_EPSILON <= epsilon <= MAX_STATISTICS_EPSILON:
        raise InvalidInputError(
            f"statistics_epsilon must be between {MIN_STATISTICS_EPSILON} and {MAX_STATISTICS_EPSILON:g}, got {epsilon}"
        )
    if len(names) > MAX_OUTCOME_COUNT:
        raise InvalidInputError(f"outcome_names must have at most {MAX_OUTCOME_COUNT} names, got {len(names)}")
    if names and not parameters.feature_names:
        raise InvalidInputError("outcome_names needs feature_names, which tell the features from the outcomes")
    if not _are_column_names(parameters.feature_names + names) or max(map(len, ["", *names])) > MAX_OUTCOME_NAME_LENGTH:
        raise InvalidInputError(
            "outcome_names must differ from each other and from feature_names in more than case, be printable, and "
            f"have no outer whitespace and at most {MAX_OUTCOME_NAME_LENGTH} characters"
        )
    if "row" in map(str.casefold, names):
        raise InvalidInputError("outcome_names must not include 'row', because the statistics have a column row_count")


def _check_feature_names(parameters: JobParameters) -> None:
    names = parameters.feature_names
    if names and len(names) != parameters.feature_count:
        raise InvalidInputError(f"feature_names has {len(names)} names for {parameters.feature_count} features")
    if not _are_column_names(names):
        raise InvalidInputError(
            "feature_names must differ in more than case, be printable and have no outer whitespace"
        )
    if sum(len(name.encode()) for name in names) > MAX_FEATURE_NAME_BYTES:
        raise InvalidInputError(f"feature_names must have at most {MAX_FEATURE_NAME_BYTES} bytes in total")


def _check_bounds(parameters: JobParameters) -> None:
    if len(parameters.upper_bounds) != len(parameters.lower_bounds):
        raise InvalidInputError(
            f"lower_bounds and upper_bounds must have the same length, got "
            f"{len(parameters.lower_bounds)} and {len(parameters.upper_bounds)}"
        )
    for index, (lower, upper) in enumerate(zip(parameters.lower_bounds, parameters.upper_bounds, strict=True)):
        for name, bound in (("lower_bounds", lower), ("upper_bounds", upper)):
            if not abs(bound) <= MAX_BOUND_MAGNITUDE:
                raise InvalidInputError(
                    f"{name}[{index}] must be finite and at most {MAX_BOUND_MAGNITUDE} in magnitude, got {bound}"
                )
        if lower > upper:
            raise InvalidInputError(f"lower_bounds[{index}] = {lower} exceeds upper_bounds[{index}] = {upper}")
    if (step := parameters.step) < sys.float_info.min:
        raise InvalidInputError(
            f"the quantization step max(upper_bounds - lower_bounds) / (2**precision_bits - 1) must be at least "
            f"{sys.float_info.min}, got {step}: widen the bounds of at least one feature"
        )
