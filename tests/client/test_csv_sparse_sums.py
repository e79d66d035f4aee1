"""Subtotals of inner CSV sections with many zeros or nulls are refused, and similar records are not."""

import numpy as np
import pytest

from coded_kmeans import InvalidInputError
from tests.client.test_csv_summaries import WIDE_ROWS, count_rows, format_rows

GAPS = pytest.mark.parametrize(("gap_value", "gap_fraction"), [(0, 0.7), (np.nan, 0.4)], ids=["zeros", "nulls"])


def generate_rows(row_count, gap_value, gap_fraction):
    generator = np.random.default_rng(0)
    rows = generator.lognormal(4, 1, (row_count, 8)).round(2)
    return np.where(generator.random(rows.shape) < gap_fraction, gap_value, rows)


def count_file_rows(directory, rows):
    header = ",".join(["id", *"stuvwxyz"[: rows.shape[1]]])
    return count_rows(directory, [format_rows(rows, "T{}").replace("nan", "")], header)


@GAPS
@pytest.mark.parametrize(
    ("row_index", "start", "end"), [(108, 100, 108), (100, 100, 108), (140, 100, 140), (3000, 700, 3000)]
)
def test_subtotal_among_zeros_or_nulls_is_refused(tmp_path, gap_value, gap_fraction, row_index, start, end):
    rows = generate_rows(end + 200, gap_value, gap_fraction)
    with pytest.raises(InvalidInputError, match=f"row {row_index} "):
        count_file_rows(tmp_path, np.insert(rows, row_index, np.nansum(rows[start:end], axis=0), axis=0))


def test_subtotal_of_five_sparse_features_is_refused(tmp_path):
    rows = WIDE_ROWS[:300] * (np.random.default_rng(0).random((300, 5)) < 0.3)
    with pytest.raises(InvalidInputError, match="row 108 "):
        count_file_rows(tmp_path, np.insert(rows, 108, rows[100:108].sum(axis=0), axis=0))


@GAPS
def test_quantities_of_one_product_with_zeros_or_nulls_are_read(tmp_path, gap_value, gap_fraction):
    rows = generate_rows(300, gap_value, gap_fraction)
    quantities = np.array([[1, 0, 0, 1], [2, 2, 0, 0], [3, 0, 3, 0], [0, 4, 0, 0], [0, 0, 3, 0], [0, 0, 0, 5], [6] * 4])
    rows[100:107] = gap_value
    rows[100:107, :4] = np.where(quantities, quantities * [12.37, 48.11, 7.93, 21.59], gap_value)
    assert count_file_rows(tmp_path, rows) == 300


@GAPS
def test_settlement_of_amounts_and_fees_among_zeros_or_nulls_is_read(tmp_path, gap_value, gap_fraction):
    rows = generate_rows(300, gap_value, gap_fraction)[:, :2]
    rows[108] = np.nansum(rows[100:108], axis=0)
    totals = np.nansum(rows, axis=1)
    assert count_file_rows(tmp_path, np.column_stack([rows, totals, 1.0837 * totals])) == 300
