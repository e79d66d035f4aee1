"""Exports of spreadsheets and of Spark that are refused, or whose ids change."""

import pytest

from coded_kmeans import InvalidInputError
from tests.client.test_csv_records import read_records as read_records
from tests.client.test_csv_summaries import count_rows


@pytest.mark.xfail(strict=True, raises=InvalidInputError, reason="a last row of nulls has the same bytes")
def test_final_empty_record_of_a_spreadsheet_is_skipped(tmp_path):
    assert count_rows(tmp_path, ["1,2\n4,7\n,\n"], "x,y") == 2


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="only a backslash before a quote is an escape")
def test_backslash_that_spark_has_doubled_is_read_once(read_records):
    assert read_records('id,x,y\n"a\\"b",1,2\n"c\\\\d,e",3,5\n') == [('a"b', 1, 2), ("c\\d,e", 3, 5)]
