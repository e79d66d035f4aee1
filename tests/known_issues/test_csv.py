"""CSV files that are misjudged without a manifest, because their bytes have two meanings."""

import numpy as np
import pytest

from coded_kmeans import InvalidInputError
from coded_kmeans.client.sources.source_files import open_sources
from tests.client.test_csv_summaries import ROWS, WIDE_ROWS, count_rows, format_rows
from tests.client.test_exports import compress_pzstd_frame
from tests.client.test_manifests import ACCOUNT_ROWS, CORRELATED_ROWS, DRIFTING_ROWS, SPARSE_ROWS


@pytest.mark.xfail(strict=True, raises=InvalidInputError, reason="two stray quotes give the same bytes")
def test_address_whose_lines_are_valid_records_is_read(tmp_path):
    assert count_rows(tmp_path, ['T1,"Via Roma, 12\nMilano, IT",5\n'], "id,address,x") == 1


@pytest.mark.xfail(strict=True, raises=InvalidInputError, reason="the quantities 1 and 1085 can have the same bytes")
def test_rate_with_three_decimals_beside_an_integer_is_read(tmp_path):
    assert count_rows(tmp_path, ["a,12.5,1\nb,230.75,1.085\n"]) == 2


@pytest.mark.xfail(strict=True, raises=InvalidInputError, reason="a total with a row number has the same bytes")
def test_repayment_with_a_single_feature_is_read(tmp_path):
    rows = ROWS[:, :1]
    assert count_rows(tmp_path, [format_rows([*rows, rows.sum(axis=0)], "{}")], "id,x") == 61


@pytest.mark.xfail(strict=True, raises=InvalidInputError, reason="journal/bugs/last-word-id-is-refused.md")
def test_last_record_with_a_word_as_its_id_is_read(tmp_path):
    rows = ROWS[:, :1]
    assert count_rows(tmp_path, [format_rows(rows, "{}") + format_rows(rows.mean() + 0.05, "guest")], "id,x") == 61


@pytest.mark.xfail(strict=True, raises=InvalidInputError, reason="a trailer with the row count has the same bytes")
def test_last_count_that_equals_the_row_count_of_a_small_upload_is_read(tmp_path):
    assert count_rows(tmp_path, ["ALDI,3\nLIDL,0\nREWE,9\nALDI,1\nShell 24,4\n"], "merchant,x") == 5


@pytest.mark.xfail(strict=True, raises=InvalidInputError, reason="a line of weighted means has the same bytes")
def test_last_record_of_the_merchant_total_is_read(tmp_path):
    assert count_rows(tmp_path, [format_rows(ROWS[:-1]) + format_rows(ROWS[-1], "TOTAL")]) == 60


@pytest.mark.xfail(strict=True, raises=InvalidInputError, reason="a line of maxima has the same bytes")
def test_last_record_at_the_cap_of_every_feature_is_read(tmp_path):
    rows = ROWS[:, :1] * np.random.default_rng(0).lognormal(0, 0.2, (60, 5))
    caps = np.sort(rows, axis=0)[-2]
    rows = np.minimum(rows[(rows < caps).any(axis=1)], caps)
    assert count_rows(tmp_path, [format_rows([*rows, caps])], "id,v,w,x,y,z") == len(rows) + 1


@pytest.mark.xfail(strict=True, raises=InvalidInputError, reason="journal/bugs/drifting-prices-look-like-means.md")
def test_drifting_prices_that_end_in_the_statistics_of_their_last_rows_are_read(tmp_path):
    generator = np.random.default_rng(12)
    row_count = generator.choice([60, 300, 3000])
    walk = 100 + generator.normal(0, 0.2, (row_count, 1)).cumsum(axis=0)
    rows = np.sort(walk + generator.normal(0, 0.1, (row_count, 4)))
    assert count_rows(tmp_path, [format_rows(rows)], "id,w,x,y,z") == row_count


@pytest.mark.xfail(strict=True, raises=InvalidInputError, reason="a repeated header has the same bytes")
def test_record_that_equals_a_header_of_numeric_names_is_read(tmp_path):
    (path := tmp_path / "a.csv").write_text("0,1\n4,7\n0,1\n2,9\n")
    assert len(next(open_sources(path, ["0", "1"])[0].read_chunks(10))) == 3


@pytest.mark.xfail(strict=True, raises=InvalidInputError, reason="journal/bugs/single-imputed-record-is-refused.md")
def test_single_record_with_a_sentinel_in_every_feature_is_read(tmp_path):
    rows = np.where(np.random.default_rng(0).random(WIDE_ROWS.shape) < 0.001, -999, WIDE_ROWS)
    rows[4000] = -999
    assert count_rows(tmp_path, [format_rows(rows, "T{}")], "id,v,w,x,y,z") == len(rows)


@pytest.mark.xfail(strict=True, raises=InvalidInputError, reason="journal/bugs/single-imputed-record-is-refused.md")
def test_single_record_with_imputed_means_and_a_text_but_no_id_is_read(tmp_path):
    rows = np.random.default_rng(0).normal(4, 0.5, (6000, 10)).round(2)
    rows = np.insert(rows, 4000, rows.mean(axis=0), axis=0)
    assert count_rows(tmp_path, [format_rows(rows)], ",".join(["region", *"qrstuvwxyz"])) == 6001


@pytest.mark.xfail(strict=True, raises=InvalidInputError, reason="journal/bugs/timestamps-look-like-sums.md")
def test_timestamps_among_sentinels_are_read(tmp_path):
    generator = np.random.default_rng(0)
    rows = np.where(generator.random((4000, 3)) < 0.3, 1_767_225_600 + generator.integers(86400, size=(4000, 3)), -999)
    assert count_rows(tmp_path, [format_rows(rows, "{}")], "id,x,y,z") == 4000


@pytest.mark.xfail(strict=True, raises=pytest.fail.Exception, reason="a record equals the mean too often by chance")
def test_unlabelled_mean_of_a_single_feature_is_refused(tmp_path):
    rows = ROWS[:, :1]
    with pytest.raises(InvalidInputError):
        count_rows(tmp_path, [format_rows([*rows, rows.mean(axis=0)])], "id,x")


@pytest.mark.xfail(strict=True, raises=pytest.fail.Exception, reason="journal/bugs/partial-summaries-are-read.md")
def test_subtotal_with_an_id_and_one_sum_is_refused(tmp_path):
    with pytest.raises(InvalidInputError):
        count_rows(tmp_path, [format_rows([*ROWS[:30], [ROWS[:30, 0].sum(), 12.5], *ROWS[30:]], "T{}")])


@pytest.mark.xfail(strict=True, raises=pytest.fail.Exception, reason="journal/bugs/totals-of-0-3-0-are-read.md")
def test_weighted_mean_with_an_id_and_the_name_of_a_merchant_is_refused_inside_a_file(tmp_path):
    content = format_rows(ROWS, "{},ALDI") + format_rows(np.average(ROWS, 0, np.arange(60)), "60,TOTAL")
    with pytest.raises(InvalidInputError):
        count_rows(tmp_path, [content + format_rows(WIDE_ROWS[:60, :2], "1{},ALDI")], "id,merchant,x,y")


@pytest.mark.xfail(strict=True, raises=pytest.fail.Exception, reason="journal/bugs/partial-summaries-are-read.md")
@pytest.mark.parametrize(
    ("rows", "start", "end", "function"),
    [
        pytest.param(ROWS, 20, 40, np.mean, id="inner section of two features"),
        pytest.param(WIDE_ROWS[:300, :2], 100, 105, np.sum, id="short inner section of two features"),
        pytest.param(WIDE_ROWS[:300], 100, 105, np.mean, id="means of a short inner section"),
        pytest.param(WIDE_ROWS[:300], 100, 102, np.max, id="maxima of two inner rows"),
        pytest.param(SPARSE_ROWS, 100, 103, np.sum, id="sparse section with under three sums"),
        pytest.param(CORRELATED_ROWS, 0, 300, np.max, id="correlated"),
        pytest.param(CORRELATED_ROWS[CORRELATED_ROWS[:, 0].argsort()], 0, 20, np.mean, id="sorted"),
        pytest.param(DRIFTING_ROWS, 0, 20, np.mean, id="drifting"),
        pytest.param(ACCOUNT_ROWS, 0, 305, np.median, id="ordered by account"),
    ],
)
def test_summary_line_with_the_texts_of_a_record_is_refused(tmp_path, rows, start, end, function):
    rows = np.insert(rows, end, function(rows[start:end], axis=0), axis=0)
    with pytest.raises(InvalidInputError):
        count_rows(tmp_path, [format_rows(rows)], ",".join(["id", *"vwxyz"[: rows.shape[1]]]))


@pytest.mark.xfail(strict=True, raises=pytest.fail.Exception, reason="a shorter export has the same bytes")
def test_compressed_file_that_is_truncated_between_frames_is_refused(tmp_path):
    frames = list(map(compress_pzstd_frame, (b"x,y\n1,2\n", b"3,5\n")))
    (path := tmp_path / "a.csv.zst").write_bytes(b"".join(frames)[: len(frames[0])])
    with pytest.raises(InvalidInputError):
        list(open_sources(path, ["x", "y"])[0].read_chunks(10))


@pytest.mark.xfail(strict=True, raises=pytest.fail.Exception, reason="a spreadsheet's empty row has the same bytes")
def test_last_record_of_nulls_without_an_id_is_refused(tmp_path):
    (path := tmp_path / "a.csv").write_text("id,x,y\na,1,2\nb,3,5\n,,\n")
    with pytest.raises(InvalidInputError):
        list(open_sources(path, ["x", "y"])[0].read_chunks(10))
