"""CSV files whose bytes have two meanings."""

import pytest

from coded_kmeans import InvalidInputError
from tests.client.test_csv_summaries import ROWS, count_rows, format_rows


@pytest.mark.xfail(strict=True, raises=pytest.fail.Exception, reason="a record equals the mean too often by chance")
def test_unlabelled_mean_of_a_single_feature_is_refused(tmp_path):
    rows = ROWS[:, :1]
    with pytest.raises(InvalidInputError):
        count_rows(tmp_path, [format_rows([*rows, rows.mean(axis=0)])], "id,x")


@pytest.mark.xfail(strict=True, raises=InvalidInputError, reason="two stray quotes give the same bytes")
def test_address_whose_lines_are_valid_records_is_read(tmp_path):
    assert count_rows(tmp_path, ['T1,"Via Roma, 12\nMilano, IT",5\n'], "id,address,x") == 1
