import numpy as np
import pytest
from hypothesis import given, settings
from hypothesis import strategies as st

from coded_kmeans.client.synthetic import SyntheticData
from coded_kmeans.errors import InvalidInputError
from coded_kmeans.lloyd.quantization import check_rows
from coded_kmeans.lloyd.reference import Reference


def read_rows(data, holder_index, chunk_row_count=10_000):
    chunks = list(data.get_source(holder_index).read_chunks(chunk_row_count))
    assert all(len(chunk) == chunk_row_count for chunk in chunks[:-1])
    return np.concatenate(chunks)


@settings(deadline=None)
@given(st.integers(1, 200), st.integers(0, 10**10))
def test_holder_row_counts_are_positive_and_sum_to_the_total(holder_count, extra_row_count):
    counts = SyntheticData(0, holder_count + extra_row_count, holder_count, 2, 2).holder_row_counts
    assert (len(counts), sum(counts)) == (holder_count, holder_count + extra_row_count)
    assert min(counts) >= 1


def test_full_size_holders_are_uneven_and_generated_lazily():
    data = SyntheticData(0, 600_000_000, 40, 32, 64)
    assert max(data.holder_row_counts) / min(data.holder_row_counts) == pytest.approx(25, rel=1e-4)
    assert 1_900_000 < min(data.holder_row_counts) < 2_100_000
    assert next(data.get_source(0).read_chunks(5)).shape == (5, 32)


def test_rows_depend_on_seed_and_holder_but_not_on_chunk_size():
    expected = read_rows(SyntheticData(1, 30_000, 2, 33, 4), 0)
    assert len(np.unique(expected, axis=0)) == len(expected)
    for chunk_row_count in (7, 8192, 10**6):
        rows = read_rows(SyntheticData(1, 30_000, 2, 33, 4), 0, chunk_row_count)
        np.testing.assert_array_equal(rows, expected)
    for seed, holder_index in ((2, 0), (1, 1)):
        assert not np.array_equal(read_rows(SyntheticData(seed, 30_000, 2, 33, 4), holder_index)[0], expected[0])


@pytest.mark.parametrize(("feature_count", "cluster_count"), [(1, 1), (1, 37), (2, 64), (129, 2)])
def test_rows_are_valid_for_the_job(feature_count, cluster_count):
    data = SyntheticData(3, 100_000, 3, feature_count, cluster_count)
    job = data.create_job(2, precision_bits=9)
    assert (job.parameters.cluster_count, job.parameters.precision_bits) == (cluster_count, 9)
    for holder_index, row_count in enumerate(data.holder_row_counts):
        rows = read_rows(data, holder_index)
        assert (len(rows), rows.dtype) == (row_count, np.float32)
        check_rows(rows, job.parameters, "synthetic")


def test_clusters_are_uneven_labels_change_and_holders_differ():
    data = SyntheticData(0, 60_000, 4, 32, 64)
    job = data.create_job(10)
    reference = Reference(job.parameters, job.initial_centers)
    holders = [read_rows(data, index) for index in range(4)]
    rows = np.concatenate(holders)
    labels = reference.assign(rows)
    for _ in range(10):
        reference.run_iteration(holders)
        previous_labels, labels = labels, reference.assign(rows)
        assert np.mean(labels != previous_labels) > 0.001
    counts = np.bincount(labels, minlength=64)
    assert counts.max() > 20 * counts.min()
    first, second = (np.bincount(reference.assign(holder), minlength=64) / len(holder) for holder in holders[:2])
    assert np.abs(first - second).sum() / 2 > 0.2


def test_invalid_arguments_are_refused():
    with pytest.raises(InvalidInputError, match="row_count must be at least holder_count"):
        SyntheticData(0, 3, 4, 2, 2)
    with pytest.raises(InvalidInputError, match="seed"):
        SyntheticData(-1, 4, 4, 2, 2)
    with pytest.raises(InvalidInputError, match="holder_index"):
        SyntheticData(0, 4, 4, 2, 2).get_source(4)
