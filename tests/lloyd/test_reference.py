import subprocess
import sys
import weakref

import msgspec
import numpy as np
import pytest
from hypothesis import given, settings
from hypothesis import strategies as st
from sklearn.cluster import KMeans
from sklearn.datasets import load_digits

from coded_kmeans.errors import InvalidInputError
from coded_kmeans.lloyd import reference as reference_module
from coded_kmeans.lloyd.parameters import JobParameters
from coded_kmeans.lloyd.quantization import dequantize_centers, quantize_rows
from coded_kmeans.lloyd.reference import Reference


def create_parameters(centers, precision_bits, bounds=None):
    """The default bounds give a step of 1."""
    cluster_count, feature_count = np.shape(centers)
    lower, upper = bounds or (0.0, 2.0**precision_bits - 1)
    return JobParameters(
        cluster_count=cluster_count,
        iteration_count=1,
        precision_bits=precision_bits,
        lower_bounds=(lower,) * feature_count,
        upper_bounds=(upper,) * feature_count,
    )


def create_reference(centers, precision_bits, bounds=None):
    return Reference(create_parameters(centers, precision_bits, bounds), np.array(centers))


def run_integer_iteration(rows, centers):
    """Return the labels under `centers` and the next centers, in Python integers."""
    labels = []
    for row in rows:
        distances = [sum((x - c) ** 2 for x, c in zip(row, center, strict=True)) for center in centers]
        labels.append(distances.index(min(distances)))
    next_centers = []
    for index, center in enumerate(centers):
        members = [row for row, label in zip(rows, labels, strict=True) if label == index]
        means = [(2 * sum(column) + len(members)) // (2 * len(members)) for column in zip(*members, strict=True)]
        next_centers.append(means or center)
    return labels, next_centers


@settings(max_examples=300, deadline=None)
@given(st.data(), st.sampled_from([1, 2, 8, 16, 24, 25, 26, 27, 29]), st.integers(1, 4))
def test_matches_python_integer_lloyd(data, precision_bits, feature_count):
    maximum = 2**precision_bits - 1
    coordinates = st.integers(0, maximum) | st.integers(max(0, maximum - 3), maximum)
    points = st.lists(coordinates, min_size=feature_count, max_size=feature_count)
    rows = data.draw(st.lists(points, min_size=1, max_size=20))
    centers = data.draw(st.lists(points, min_size=1, max_size=5))
    reference = create_reference(centers, precision_bits)
    for _ in range(3):
        labels, centers = run_integer_iteration(rows, centers)
        assert reference.assign(np.array(rows)).tolist() == labels
        reference.run_iteration(np.array_split(np.array(rows), data.draw(st.integers(1, 4))))
        assert reference.quantized_centers.tolist() == centers


@pytest.mark.parametrize("precision_bits", range(22, 28))
def test_near_ties_at_the_upper_bound_are_exact_on_both_sides_of_the_float64_limit(precision_bits):
    points = 2**precision_bits - 1 - np.random.default_rng(0).integers(3, size=(308, 64))
    centers, rows = points[:8], points[8:]
    labels, _ = run_integer_iteration(rows.tolist(), centers.tolist())
    assert create_reference(centers, precision_bits).assign(rows).tolist() == labels


def test_ties_go_to_the_lowest_index_means_round_up_and_empty_clusters_stay():
    reference = create_reference([[1], [5], [1]], 4)
    rows = np.array([[3], [2]])
    assert reference.assign(rows).tolist() == [0, 0]
    assert reference.compute_totals(rows).tolist() == [[5, 2], [0, 0], [0, 0]]
    reference.run_iteration([rows])
    assert reference.quantized_centers.tolist() == [[3], [5], [1]]


@pytest.mark.parametrize("precision_bits", [20, 26])
def test_matches_scikit_learn_on_digits(precision_bits):
    # The jitter removes exact ties, which scikit-learn resolves by its rounding error.
    rows = load_digits().data + np.random.default_rng(0).uniform(0, 0.1, (1797, 64))
    reference = create_reference(rows[:10], precision_bits, (0.0, 17.0))
    for iteration_count in range(1, 6):
        reference.run_iteration([rows])
        expected = KMeans(10, init=rows[:10], n_init=1, max_iter=iteration_count, tol=0).fit(rows)
        np.testing.assert_array_equal(reference.assign(rows), expected.labels_)
        np.testing.assert_allclose(reference.centers, expected.cluster_centers_, rtol=0, atol=17 / 2**precision_bits)


def test_result_is_independent_of_chunks_blocks_and_threads(monkeypatch):
    rows = np.random.default_rng(0).uniform(-8, 8, (40_001, 32)).astype(np.float32)
    expected = create_reference(rows[:64], 16, (-8.0, 8.0))
    expected.update(expected.compute_totals(rows))
    expected_labels = expected.assign(rows)
    assert expected_labels.dtype == np.int32
    for chunk_count, block_value_count, thread_count in [(1, 1 << 14, 1), (7, 1 << 20, 8), (400, 1 << 11, 2)]:
        monkeypatch.setattr(reference_module, "BLOCK_VALUE_COUNT", block_value_count)
        monkeypatch.setattr(reference_module, "MAX_THREAD_COUNT", thread_count)
        reference = create_reference(rows[:64], 16, (-8.0, 8.0))
        reference.run_iteration(np.array_split(rows, chunk_count))
        np.testing.assert_array_equal(reference.quantized_centers, expected.quantized_centers)
        np.testing.assert_array_equal(reference.assign(rows), expected_labels)


def test_run_iteration_retains_a_bounded_number_of_chunks():
    weak_references = []

    def generate_chunks():
        for _ in range(100):
            chunk = np.ones((20_000, 1))
            weak_references.append(weakref.ref(chunk))
            live_count = sum(weak_reference() is not None for weak_reference in weak_references)
            assert live_count <= 2 * reference_module.MAX_THREAD_COUNT + 1
            yield chunk

    create_reference([[0]], 4).run_iteration(generate_chunks())


def test_quantization_agrees_with_the_coded_path():
    centers = np.random.default_rng(0).uniform(-0.3, 1.1, (1000, 8)).astype(np.float32)
    parameters = create_parameters(centers, 27, (-0.3, 1.1))
    reference, quantized = Reference(parameters, centers), quantize_rows(centers, parameters, "centers")
    np.testing.assert_array_equal(reference.quantized_centers, quantized)
    np.testing.assert_array_equal(reference.centers, dequantize_centers(quantized, parameters))


@pytest.mark.parametrize("rows", [[[np.nan]], [[16]], [[-1]], [[1, 1]]])
def test_invalid_rows_are_refused_and_leave_the_centers_unchanged(rows):
    reference = create_reference([[3]], 4)
    with pytest.raises(InvalidInputError):
        reference.run_iteration([np.array([[9]]), np.array(rows)])
    assert reference.quantized_centers.tolist() == [[3]]


def test_int64_overflow_is_refused():
    with pytest.raises(InvalidInputError, match="overflow"):
        create_reference([[0]], 32)
    with pytest.raises(InvalidInputError, match="overflow"):
        create_reference([[0]], 30).update(np.array([[0, 2**34]]))


def test_imports_nothing_from_the_coded_path():
    script = "import sys, coded_kmeans.lloyd.reference; print(*sys.modules)"
    modules = subprocess.check_output([sys.executable, "-c", script], text=True).split()
    project_modules = {name.removeprefix("coded_kmeans.") for name in modules if name.startswith("coded_kmeans.")}
    assert project_modules == {
        "errors",
        "lloyd",
        "lloyd.parameters",
        "lloyd.reference",
        "lloyd.reference_history",
        "lloyd.seeding",
        "lloyd.seeding.plan",
        "lloyd.seeding.reference",
    }


def test_withheld_flag_follows_the_last_recomputation():
    centers = np.array([[0], [100], [200]])
    parameters = msgspec.structs.replace(create_parameters(centers, 8), minimum_cluster_size=2, minimum_release_size=3)
    reference = Reference(parameters, centers, holder_count=1)
    for values, expected_centers, expected_released in [
        ([1, 3, 101, 102, 103, 201], [2, 102, 200], [-1, 102, 200]),
        ([9, 104], [2, 102, 200], [-1, 102, 200]),
        ([4, 5, 6, 110, 112], [5, 111, 200], [5, -1, 200]),
    ]:
        reference.run_iteration([np.array(values)[:, np.newaxis]])
        assert reference.quantized_centers[:, 0].tolist() == expected_centers
        assert reference.released_quantized_centers[:, 0].tolist() == expected_released
        assert np.nan_to_num(reference.released_centers[:, 0], nan=-1).tolist() == expected_released


@pytest.mark.parametrize(("holder_count", "expected"), [(1, [False, False]), (2, [True, False]), (40, [True, False])])
def test_one_row_cluster_is_withheld_by_default_among_several_holders(holder_count, expected):
    centers = np.array([[0], [100]])
    reference = Reference(create_parameters(centers, 8), centers, holder_count=holder_count)
    holder_chunks = [[np.array([[99], [103]] * 3)] for _ in range(holder_count)]
    holder_chunks[0].append(np.array([[7]]))
    reference.run_iteration(*holder_chunks, is_final=True)
    assert reference.is_withheld.tolist() == expected
