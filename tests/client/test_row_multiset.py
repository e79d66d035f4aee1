"""The duplicate digest ignores the order of the rows, and nothing else."""

import numpy as np
import pytest
from hypothesis import given, strategies

from coded_kmeans.client.sources.row_multiset import sum_row_hashes
from coded_kmeans.client.sources.scanned_rows import count_upload_rows
from coded_kmeans.client.sources.source_files import open_sources
from coded_kmeans.errors import InvalidInputError
from coded_kmeans.lloyd.parameters import JobParameters

VALUES = strategies.sampled_from([0, 1, 2, 3, 2**27, 2**28 - 1])
TABLES = strategies.lists(strategies.tuples(VALUES, VALUES), min_size=1, max_size=4)


def compute_digest(rows):
    return sum_row_hashes(np.array(rows, np.uint32).reshape(-1, 2))


@given(TABLES, TABLES, strategies.randoms())
def test_digests_are_equal_exactly_for_equal_multisets(first, second, random):
    assert (compute_digest(first) == compute_digest(second)).all() == (sorted(first) == sorted(second))
    shuffled = random.sample(first + second, len(first + second))
    assert (compute_digest(first) + compute_digest(second) == compute_digest(shuffled)).all()


def test_equal_column_sums_and_added_zero_rows_do_not_collide():
    tables = [[(1, 2), (3, 4)], [(1, 4), (3, 2)], [(2, 1), (4, 3)], [(1, 2), (3, 4), (0, 0)], [(1, 2), (3, 4)] * 3]
    assert len({compute_digest(table).tobytes() for table in tables}) == len(tables)


def test_shuffled_copy_of_a_file_is_refused(tmp_path):
    parameters = JobParameters(
        cluster_count=2, precision_bits=16, iteration_count=1, lower_bounds=(0.0, 0.0), upper_bounds=(1.0, 1.0)
    )
    rows = np.random.default_rng(0).random((20_000, 2))
    np.save(tmp_path / "a.npy", rows)
    np.save(tmp_path / "b.npy", np.random.default_rng(1).permutation(rows))
    with pytest.raises(InvalidInputError, match="have the same rows"):
        count_upload_rows(open_sources(tmp_path), parameters)
