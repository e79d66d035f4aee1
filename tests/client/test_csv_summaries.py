"""Summary lines and footers are refused, and ordinary exports are not."""

import tracemalloc
from functools import partial
from itertools import product

import numpy as np
import pytest

from coded_kmeans import InvalidInputError
from coded_kmeans.client.sources.csv import records as csv_records
from coded_kmeans.client.sources.csv.summaries import footers as csv_footers
from coded_kmeans.client.sources.csv.summaries import nulls as csv_nulls
from coded_kmeans.client.sources.csv.summaries import sections as csv_sections
from coded_kmeans.client.sources.source_files import CountedData, open_sources

ROWS = np.random.default_rng(5).lognormal(3, 1, (60, 2)).round(2)
LONG_ROWS = np.random.default_rng(6).lognormal(3, 1, (9000, 2)).round(2)


def format_rows(rows, text="card"):
    """`text` may contain {}, for the row's index."""
    return "".join(
        ",".join([text.format(index), *(f"{value:.2f}" for value in row)]) + "\n"
        for index, row in enumerate(np.atleast_2d(rows))
    )


def format_sections(sections, summarize=np.sum, order=1):
    return "".join("".join([format_rows(rows), format_rows(summarize(rows, axis=0))][::order]) for rows in sections)


def count_rows(directory, contents, header="id,x,y"):
    """Columns with names of one letter, or that start with `f`, are nullable features."""
    for index, content in enumerate(contents):
        (directory / f"part-{index:03}.csv").write_text(f"{header}\n{content}")
    names = [name for name in header.split("\n")[-1].split(",") if len(name) == 1 or name[0] == "f"]
    sources = open_sources(directory, names, nullable_indexes=set(range(len(names))))
    return sum(len(chunk) for source in sources for chunk in source.read_chunks(1000))


SUMMARIES = {
    "subtotals": ([format_sections(np.split(ROWS, 3))], "row 20 "),
    "subtotals above": ([format_sections(np.split(ROWS, 3), order=-1)], "row 0 "),
    "subtotals of two rows": ([format_sections(np.split(ROWS.round(), 30))], "sum of other rows"),
    "subtotals after a section of one row": ([format_sections(np.split(LONG_ROWS, [1, 5000]))], "row 5001 "),
    "means of sections": ([format_sections(np.split(ROWS, 3), np.mean)], "the mean or the sum"),
    "mean": ([format_sections([ROWS], np.mean)], "row 60 "),
    "mean after extremes": ([format_rows([*ROWS, ROWS.min(0), ROWS.max(0), ROWS.mean(0)])], "row 62 "),
    "total of two files": ([format_rows(ROWS[:30]), format_rows([*ROWS[30:], ROWS.sum(0)])], "001.csv: row 30 "),
    "total in its own file": ([format_rows(ROWS.sum(0)), format_rows(ROWS)], "000.csv: row 0 "),
    "labelled mean of one feature": ([format_rows(ROWS) + f"Avg,{ROWS[:, 0].mean():.1f},\n"], "row 60 "),
    "label in place of an id": ([format_rows(ROWS, "T{}") + "Total,1,2\n" + format_rows(ROWS[:9], "U{}")], "row 60 "),
    "weighted means of a pivot table": ([format_rows(ROWS) + "All,21.5,40.25\n"], "row 60 "),
    "footer of nulls": ([format_rows(ROWS, "T{}") + "Exported 2027-01-01,,\n"], "row 60 .* footer"),
    "trailer": (["D,1.5,7\nD,3.5,9\nT,2,5.0\n"], "row 2 .* trailer"),
    "trailer with a count": ([format_rows(ROWS, "D") + "T,62,0\n"], "row 60 .* trailer"),
}


@pytest.mark.parametrize(("contents", "message"), SUMMARIES.values(), ids=SUMMARIES)
def test_summary_line_is_refused(tmp_path, contents, message):
    with pytest.raises(InvalidInputError, match=f"{message}.*--allow-totals"):
        count_rows(tmp_path, contents)


def test_last_line_with_only_a_caption_is_refused_in_any_language(tmp_path):
    with pytest.raises(InvalidInputError, match=r"row 60 .* in place of an id"):
        count_rows(tmp_path, [format_rows(ROWS, "T{},BOOK SHOP") + "Mediana,,20,21\n"], "id,merchant,x,y")


def test_last_header_line_of_a_pivot_table_is_refused(tmp_path):
    with pytest.raises(InvalidInputError, match=r"row 0 .* pivot table"):
        count_rows(tmp_path, ["name,,\nann,90.5,80\nbob,,12.5\n"], ",amount,amount\ncategory,x,y")


@pytest.mark.parametrize(
    ("line", "row_index"),
    [
        *product(["T7,TOTAL,9.5,3", "T7,Suma,9.5,3"], [0, 30, 59]),
        *product(["T7,GOLDEN DIM SUM HOUSE,9.5,3", "T7,,,"], [0, 30, 60]),
    ],
)
def test_record_with_a_merchant_name_or_nulls_is_read(tmp_path, line, row_index):
    lines = format_rows(ROWS, "T{},BOOK SHOP").splitlines()
    lines.insert(row_index, line)
    assert count_rows(tmp_path, ["\n".join(lines)], "id,merchant,x,y") == 61
    if not line.endswith(","):
        assert count_rows(tmp_path, ["\n".join(each.split(",", 1)[1] for each in lines)], "merchant,x,y") == 61


@pytest.mark.parametrize("kind", ["counts", "prices in several currencies"])
def test_small_parts_with_chance_sums_are_read(tmp_path, kind):
    generator, contents = np.random.default_rng(0), []
    for row_count in [3, 4, 8, 15] * 25:
        if kind == "counts":
            rows = generator.negative_binomial(0.5, 0.5, (row_count, 3))
        else:
            rows = generator.integers(1, 5, (row_count, 1)) * 9.99 * np.array([1, 1.0837, 161.23])
        contents.append(format_rows(rows, "T{}"))
    assert count_rows(tmp_path, contents, "id,x,y,z") == 750


NAMED_ROWS = "".join(
    format_rows(row, f"Shop {chr(97 + index // 8)}{chr(97 + index % 8)}") for index, row in enumerate(ROWS)
)


@pytest.mark.parametrize(
    ("id_format", "label"),
    [(None, "Total"), (None, "SUMME"), ("{}", "Total 2026"), ("{}", "Итог 2026"), ("1-{}", "総計"), ("T{}", "Mediana")],
)
def test_margin_of_weighted_means_is_refused(tmp_path, id_format, label):
    records = format_rows(ROWS, id_format) if id_format else NAMED_ROWS
    with pytest.raises(InvalidInputError, match=r"row 60 .*--allow-totals"):
        count_rows(tmp_path, [records + format_rows(ROWS.mean(axis=0) * 1.05, label)])


@pytest.mark.parametrize(("id_format", "line"), [("{}", "guest,900,2"), ("{}", "NULL,30,31"), ("a{}", "beef,30,31")])
def test_last_record_without_a_digit_in_its_id_is_read(tmp_path, id_format, line):
    assert count_rows(tmp_path, [format_rows(ROWS, id_format) + line]) == 61


@pytest.mark.parametrize("marker", ["NA", "NULL", "\\N"])
def test_last_record_of_null_markers_is_read(tmp_path, marker):
    content = format_rows(ROWS, "T{},2027-01-07") + f"T60,{marker},{marker},{marker}\n"
    assert count_rows(tmp_path, [content], "id,date,x,y") == 61


@pytest.mark.parametrize("file_count", [1, 3])
@pytest.mark.parametrize("null_indexes", [np.s_[0, 0], np.s_[-1, 1], np.s_[::100], np.s_[99::100]])
def test_imputed_means_are_read(tmp_path, null_indexes, file_count):
    rows = LONG_ROWS.copy()
    rows[null_indexes] = np.nan
    parts = np.split(np.where(np.isnan(rows), np.nanmean(rows, axis=0), rows), file_count)
    assert count_rows(tmp_path, ["".join(f"card,{x},{y}\n" for x, y in part) for part in parts]) == len(rows)


def test_sums_in_one_feature_are_subtotals_only_without_ids(tmp_path):
    sections = LONG_ROWS[:200].reshape(20, 10, 2).copy()
    sections[:, -1, 0] = sections[:, :-1, 0].sum(axis=1)
    assert count_rows(tmp_path, [format_rows(np.concatenate(sections), "T{}")]) == 200
    with pytest.raises(InvalidInputError, match="sum of other rows"):
        count_rows(tmp_path, ["".join(format_rows(rows[:-1], "T{}") + format_rows(rows[-1], "") for rows in sections)])


COUNTS = np.random.default_rng(7).poisson(3, (600, 2))


@pytest.mark.parametrize("order", [1, -1])
def test_sum_of_one_count_that_exceeds_all_records_is_refused(tmp_path, order):
    contents = list(map(format_rows, np.split(COUNTS, 30)))
    contents[0] = "".join([contents[0], format_rows([COUNTS[:20, 0].sum(), 4])][::order])
    with pytest.raises(InvalidInputError, match=r"000.csv: .*sum of other rows"):
        count_rows(tmp_path, contents)
    assert count_rows(tmp_path, [*contents, format_rows([40, 1])]) == 602


def test_labelled_subtotals_of_one_count_are_refused(tmp_path):
    content = "".join(
        format_rows(rows, "2027-01-08,Aldi") + format_rows([rows[:, 0].sum(), 9], "2027-01-08,Total")
        for rows in np.split(COUNTS[:30], 3)
    )
    with pytest.raises(InvalidInputError, match="label of a line of totals"):
        count_rows(tmp_path, [content], "date,merchant,x,y")


@pytest.mark.parametrize("label", ["Subtotal", "Zwischensumme", "Grand Total"])
def test_label_that_names_no_merchant_is_refused_inside_a_file(tmp_path, label):
    content = format_rows(ROWS[:30]) + "{},21.5,40.25\n" + format_rows(ROWS[30:])
    assert count_rows(tmp_path, [content.format("Total")]) == 61
    with pytest.raises(InvalidInputError, match=r"row 30 .*label"):
        count_rows(tmp_path, [content.format(label)])


def test_label_that_only_ends_files_is_refused(tmp_path):
    contents = [format_rows(rows) + "Total,21.5,40.25\n" for rows in np.split(LONG_ROWS[:400], 4)]
    with pytest.raises(InvalidInputError, match=r"row 100 .*label"):
        count_rows(tmp_path, contents)
    assert count_rows(tmp_path, [contents[0] + format_rows(ROWS), *contents[1:]]) == 464


@pytest.mark.parametrize("functions", [(np.sum, np.max), (np.sum, np.sum, np.median, np.median)])
def test_subtotals_that_sum_half_of_the_features_are_refused(tmp_path, functions):
    *sections, remainder = LONG_ROWS.reshape(-1, 50, len(functions))[:3]
    sections = [
        [*rows, [function(each) for function, each in zip(functions, rows.T, strict=True)]] for rows in sections
    ]
    content = "".join(format_rows(rows, "2027-01-08") for rows in [*sections, remainder])
    with pytest.raises(InvalidInputError, match="row 50 "):
        count_rows(tmp_path, [content], ",".join(["date", *"wxyz"[: len(functions)]]))


@pytest.mark.parametrize("function", [np.std, partial(np.std, ddof=1), np.var, np.max])
def test_last_row_of_another_statistic_is_refused(tmp_path, function):
    with pytest.raises(InvalidInputError, match=r"row 60 .*standard deviations"):
        count_rows(tmp_path, [format_rows([*ROWS, function(ROWS, axis=0)])])


@pytest.mark.parametrize("row_index", [20, 60])
def test_last_record_that_repeats_the_largest_one_is_read(tmp_path, row_index):
    rows = np.insert(ROWS, [row_index, 60], [2345.67, 1987.31], axis=0)
    assert count_rows(tmp_path, [format_rows(rows)]) == 62


def test_single_file_of_list_prices_is_read(tmp_path):
    quantities = np.append([1, 1, 2, 1, 1, 1, 3, 2, 2, 4], np.random.default_rng(0).integers(1, 5, 200))
    rows = quantities[:, np.newaxis] * 9.99 * np.array([1, 1.0837, 161.23])
    assert count_rows(tmp_path, [format_rows(rows, "T{}")], "id,x,y,z") == 210


@pytest.mark.parametrize("sign", [1, -1])
def test_running_totals_are_no_extremes(tmp_path, sign):
    rows = 10**7 + sign * np.vstack([ROWS.reshape(-1, 4), [0.05, 0.12, 0.01, 0.3]]).cumsum(axis=0)
    assert count_rows(tmp_path, [format_rows(rows, "T{}")], "id,w,x,y,z") == 31


def test_rounded_maxima_are_refused(tmp_path):
    rows = LONG_ROWS[:400].reshape(-1, 4)
    with pytest.raises(InvalidInputError, match=r"row 200 .*extremes"):
        count_rows(tmp_path, [format_rows([*rows, rows.max(axis=0).round(1)])], "id,w,x,y,z")


@pytest.mark.parametrize(("section_count", "section_row_count"), [(50, 8), (100, 3)])
def test_labelled_subtotals_of_one_feature_among_many_are_refused(tmp_path, section_count, section_row_count):
    content = "".join(
        format_rows(rows, "Aldi") + format_rows([rows[:, 0].sum(), *[0] * 31], "Summe")
        for rows in np.resize(LONG_ROWS, (section_count, section_row_count, 32))
    )
    with pytest.raises(InvalidInputError, match="label of a line of totals"):
        count_rows(tmp_path, [content], ",".join(["merchant", *(f"f{index}" for index in range(32))]))


def test_record_with_the_row_count_among_many_other_values_is_no_trailer(tmp_path):
    rows = LONG_ROWS[:60].reshape(20, 6)
    content = format_rows(rows[:-1], "ALDI") + format_rows([19, *rows[-1, 1:]], "Shell 24")
    assert count_rows(tmp_path, [content], "merchant,u,v,w,x,y,z") == 20


def test_count_that_equals_the_sum_of_a_few_ones_is_read(tmp_path):
    counts = [0, 1, 0, 0] * 4 + [4, 0, 1, 0]
    assert count_rows(tmp_path, [format_rows(np.column_stack([ROWS[:20], counts]), "T{}")], "id,x,y,z") == 20


def test_rounded_multiple_of_a_repeated_list_price_is_read(tmp_path):
    quantities = np.array([3, 4, 2, 2, 2, 1, 3, 3, 3, 1, 1, 2, 2, 3, 2, 2, 3, 1, 2, 1])
    content = format_rows(np.outer(quantities * 9.99, [1, 1.0837, 161.23]), "T{}")
    assert count_rows(tmp_path, [content], "id,x,y,z") == 20


def test_loose_sums_in_most_parts_are_totals_only_at_one_position(tmp_path):
    parts = [[2, 4, 3, 3, 2], [1, 2, 3, 4, 4], [3, 3, 4, 1, 2], [4, 3, 3, 1, 3], [1, 1, 2, 4, 3]]
    contents = [format_rows(np.outer(part, [9.99, 10.8262]), "T{}") for part in parts]
    assert count_rows(tmp_path, contents) == 25
    with pytest.raises(InvalidInputError, match="sum of other rows"):
        count_rows(tmp_path, [*contents[:2], *contents[-1:] * 3])
    with pytest.raises(InvalidInputError, match="sum of other rows"):
        count_rows(tmp_path, [*contents[:2], *[format_rows(np.outer([1, 1, 2, 3, 7], [9.99, 10.8262]), "T{}")] * 3])


@pytest.mark.parametrize("quantities", [[1, 2, 3, 4, 4], [3, 3, 4, 1, 3], [1, 3, 4, 2, 2]])
def test_small_upload_of_list_prices_is_read(tmp_path, quantities):
    content = format_rows(np.outer(np.array(quantities) * 9.99, [1, 1.0837, 161.23]), "T{}")
    assert count_rows(tmp_path, [content], "id,x,y,z") == 5


def compute_weighted_means(rows):
    return np.average(rows, 0, np.arange(len(rows)))


@pytest.mark.parametrize(
    ("sections", "summarize"),
    [
        ([LONG_ROWS[:600]], compute_weighted_means),
        (np.split(COUNTS[:18], 3), compute_weighted_means),
        ([ROWS], lambda rows: 1.2 * rows.sum(axis=0)),
    ],
    ids=["near the means", "more decimals", "above all records"],
)
def test_last_label_with_values_that_cannot_be_recomputed_is_refused(tmp_path, sections, summarize):
    content = "".join(format_rows(rows) + format_rows(summarize(rows), "Total") for rows in sections)
    with pytest.raises(InvalidInputError, match="label of a line of totals"):
        count_rows(tmp_path, [content])


@pytest.mark.parametrize("rows", [ROWS, LONG_ROWS[:301], LONG_ROWS.reshape(-1, 6)], ids=["even", "odd", "sampled"])
def test_unlabelled_row_of_medians_is_refused(tmp_path, monkeypatch, rows):
    monkeypatch.setattr(csv_footers, "MAXIMUM_SAMPLE_VALUE_COUNT", 5000)
    header, medians = ",".join(["id", *"uvwxyz"[: rows.shape[1]]]), np.median(rows, axis=0)
    with pytest.raises(InvalidInputError, match=rf"row {len(rows)} .*medians"):
        count_rows(tmp_path, [format_rows([*rows, medians])], header)
    assert count_rows(tmp_path, [format_rows([*rows[:-9], medians, *rows[-9:], medians])], header) == len(rows) + 2


@pytest.mark.parametrize("function", [np.median, np.min, np.max, np.std, partial(np.var, ddof=1)])
def test_other_statistics_of_sections_are_refused(tmp_path, function):
    with pytest.raises(InvalidInputError, match=r"row 122 .*standard deviations"):
        count_rows(tmp_path, [format_sections(LONG_ROWS[:240].reshape(3, 40, 4), function)], "id,w,x,y,z")


@pytest.mark.parametrize("line", ["7-ELEVEN,\n", "TOTAL STATION,60.00\n", "7-ELEVEN,60.00\n"])
def test_rare_merchant_with_nulls_or_a_mean_in_one_of_many_parts_is_read(tmp_path, line):
    contents = [format_rows(rows, "ALDI") for rows in LONG_ROWS[:300, :1].reshape(60, 5, 1)]
    contents[:2] = "LIDL,20.05\nALDI,99.95\nALDI,41.27\nALDI,78.73\n" + line, "LIDL,3.17\nALDI,\nALDI,8.41\n"
    assert count_rows(tmp_path, contents, "merchant,x") == 298
    with pytest.raises(InvalidInputError, match="row 4 "):
        count_rows(tmp_path, contents[:1] * 30, "merchant,x")


def test_label_that_names_no_merchant_is_refused_with_an_id_at_the_end(tmp_path):
    with pytest.raises(InvalidInputError, match=r"row 60 .*label"):
        count_rows(tmp_path, [format_rows(ROWS, "{},ALDI") + "60,Grand Total,9.5,3\n"], "id,merchant,x,y")


@pytest.mark.parametrize("feature_count", [1, 2])
@pytest.mark.parametrize("part_count", [1, 60])
def test_last_line_named_total_is_a_record_only_with_a_record_count(tmp_path, feature_count, part_count):
    rows, header = ROWS[:, :feature_count], ",".join(["id,merchant", *"xy"[:feature_count]])
    contents = [
        format_rows(each, "{},ALDI") for each in np.split(LONG_ROWS[: 20 * part_count, :feature_count], part_count)
    ]
    contents[0] += format_rows(np.average(rows, 0, np.arange(60)), "20,TOTAL")
    with pytest.raises(InvalidInputError, match=r"row 20 .*label of a line of totals.*--record-count"):
        count_rows(tmp_path, contents, header)
    sources = open_sources(CountedData(tmp_path, 20 * part_count + 1), ["x"])
    assert sum(len(chunk) for source in sources for chunk in source.read_chunks(100)) == 20 * part_count + 1


WIDE_ROWS = np.random.default_rng(8).lognormal(3, 1, (6000, 5)).round(2)
WIDE_HEADER = ",".join(["id", *(f"f{index}" for index in range(32))])


@pytest.mark.parametrize("function", [np.median, np.min, np.max, np.std, partial(np.var, ddof=1)])
@pytest.mark.parametrize(("section_count", "section_row_count"), [(1, 40), (1, 5000), (20, 5)])
def test_other_statistics_inside_a_file_are_refused(tmp_path, function, section_count, section_row_count):
    sections = np.split(WIDE_ROWS[: section_count * section_row_count], section_count)
    content = format_sections(sections, function) + format_rows(WIDE_ROWS[-1000:])
    with pytest.raises(InvalidInputError, match="standard deviations"):
        count_rows(tmp_path, [content], "id,v,w,x,y,z")


@pytest.mark.parametrize("function", [np.min, np.max, np.std, np.median])
def test_statistics_of_a_section_of_many_blocks_are_refused(tmp_path, monkeypatch, function):
    monkeypatch.setattr(csv_records, "BLOCK_BYTES", 10_000)
    monkeypatch.setattr(csv_sections, "MAXIMUM_HEAD_VALUE_COUNT", 1000)
    content = format_sections([WIDE_ROWS[:5000]], function) + format_rows(WIDE_ROWS[5000:])
    with pytest.raises(InvalidInputError, match=r"row 5000 .*standard deviations"):
        count_rows(tmp_path, [content], "id,v,w,x,y,z")


@pytest.mark.parametrize("row_index", [3000, 5990])
def test_single_record_of_imputed_medians_in_a_long_file_is_read(tmp_path, monkeypatch, row_index):
    monkeypatch.setattr(csv_records, "BLOCK_BYTES", 10_000)
    monkeypatch.setattr(csv_sections, "MAXIMUM_HEAD_VALUE_COUNT", 1000)
    rows = np.insert(WIDE_ROWS, row_index, np.median(WIDE_ROWS, axis=0), axis=0)
    assert count_rows(tmp_path, [format_rows(rows)], "id,v,w,x,y,z") == 6001


def test_imputed_medians_inside_a_file_are_read(tmp_path):
    rows = np.insert(WIDE_ROWS[:100], [40, 70], np.median(WIDE_ROWS[:40], axis=0), axis=0)
    assert count_rows(tmp_path, [format_rows(rows)], "id,v,w,x,y,z") == 102


def test_sorted_amounts_are_no_maxima_of_consecutive_sections(tmp_path):
    for rows in np.sort(LONG_ROWS.reshape(-1, 300, 1), axis=1)[:20]:
        assert count_rows(tmp_path, [format_rows(rows)], "id,x") == 300


def test_record_with_the_mean_of_an_upload_of_sorted_parts_is_read(tmp_path):
    rows = np.sort(LONG_ROWS[:, :1], axis=0)
    others = np.array([[3.17], [8.41], [19.95]])
    contents = [format_rows(rows), format_rows([*others, np.concatenate([rows, others]).mean(axis=0)])]
    assert count_rows(tmp_path, contents, "id,x") == 9004


@pytest.mark.parametrize("function", [np.median, np.max, np.std])
@pytest.mark.parametrize("section_count", [1, 3])
def test_other_statistics_above_their_sections_are_refused(tmp_path, function, section_count):
    content = format_sections(np.split(WIDE_ROWS[: 40 * section_count], section_count), function, order=-1)
    with pytest.raises(InvalidInputError, match=r"row 0 .*standard deviations"):
        count_rows(tmp_path, [content], "id,v,w,x,y,z")


def test_records_that_repeat_values_of_their_account_are_read(tmp_path):
    generator = np.random.default_rng(9)
    account_values, other_values = generator.lognormal(3.5, 1.3, (2, 300, 4))
    account_indexes = np.cumsum(generator.random(300) < 0.3)
    rows = np.where(generator.random((300, 4)) < 0.3, other_values, account_values[account_indexes])
    rows[:3] = [[81.17, 5.23, 140.91, 9.35], [7.41, 63.29, 12.07, 218.53], [81.17, 63.29, 140.91, 218.53]]
    assert count_rows(tmp_path, [format_rows(rows)], "id,w,x,y,z") == 300


def test_last_account_whose_last_amount_is_its_median_is_read(tmp_path):
    rows = np.column_stack([LONG_ROWS[:6000, 0], np.repeat(WIDE_ROWS[:500], 12, axis=0)])
    rows[-1, 0] = np.median(rows[-11:-1, 0])
    assert count_rows(tmp_path, [format_rows(rows)], "id,u,v,w,x,y,z") == 6000


def test_record_at_the_cap_of_every_correlated_feature_is_read(tmp_path):
    rows = LONG_ROWS[:3000, :1] * np.random.default_rng(10).lognormal(0, 0.2, (3000, 5))
    caps = np.quantile(rows, 0.998, axis=0)
    rows = np.minimum(rows, caps)
    rows = np.insert(rows[(rows < caps).any(axis=1)], 2900, caps, axis=0)
    assert count_rows(tmp_path, [format_rows(rows)], "id,v,w,x,y,z") == len(rows)


def test_drifting_prices_that_cross_their_means_are_read(tmp_path):
    generator = np.random.default_rng(11)
    for index in range(20):
        rows = 100 + generator.normal(0, 0.2, (3000, 1)).cumsum(axis=0) + np.sort(generator.normal(0, 0.1, (3000, 4)))
        assert count_rows(tmp_path, [format_rows(rows)], "id,w,x,y,z") == 3000
        if not index:
            with pytest.raises(InvalidInputError, match="row 3000 "):
                count_rows(tmp_path, [format_sections([rows], np.mean)], "id,w,x,y,z")


@pytest.mark.parametrize("row_index", [10, 60])
def test_record_between_the_middle_values_of_correlated_features_is_read(tmp_path, row_index):
    sizes = np.insert(ROWS[:, 0], row_index, np.median(ROWS[row_index - 10 : row_index, 0]))
    rows = sizes[:, np.newaxis] * np.random.default_rng(12).lognormal(3, 0.2, (61, 32))
    rows[row_index] = np.sort(rows[row_index - 10 : row_index], axis=0)[4:6].T @ [0.3, 0.7]
    assert count_rows(tmp_path, [format_rows(rows)], WIDE_HEADER) == 61


def test_single_record_of_imputed_medians_with_few_digits_is_read(tmp_path):
    rows = np.random.default_rng(13).lognormal(0, 1, (3000, 32)).round(1)
    rows[2700] = np.median(rows, axis=0)
    assert count_rows(tmp_path, [format_rows(rows)], WIDE_HEADER) == 3000


@pytest.mark.parametrize("kind", ["sorted", "correlated", "accounts"])
def test_line_without_an_id_is_refused_among_dependent_records(tmp_path, kind):
    generator = np.random.default_rng(15)
    rows = (np.sort(LONG_ROWS[:600, :1], axis=0) * generator.lognormal(0, 0.2, (600, 32))).round(2)
    if kind == "sorted":
        content = "".join(format_rows(each, "T{}") + format_rows(each.mean(axis=0), "") for each in np.split(rows, 3))
    elif kind == "correlated":
        content = format_rows(rows.max(axis=0), "") + format_rows(generator.permutation(rows), "T{}")
    else:
        rows = np.repeat(generator.lognormal(3, 1, (120, 32)).round(2), 5, axis=0)
        rows[:, 0] = LONG_ROWS[:600, 0]
        content = format_rows(rows, "T{}") + format_rows(np.median(rows, axis=0), "")
    with pytest.raises(InvalidInputError, match="other rows"):
        count_rows(tmp_path, [content], WIDE_HEADER)


@pytest.mark.parametrize("function", [np.sum, np.mean, np.median, np.min, np.max, np.std, np.var])
@pytest.mark.parametrize(
    ("row_index", "section"), [(80, np.s_[40:80]), (2000, np.s_[2000:2500]), (0, np.s_[:]), (0, np.s_[:5000])]
)
def test_statistics_of_a_section_without_a_known_end_are_refused(tmp_path, monkeypatch, row_index, section, function):
    monkeypatch.setattr(csv_records, "BLOCK_BYTES", 10_000)
    monkeypatch.setattr(csv_sections, "MAXIMUM_HEAD_VALUE_COUNT", 1000)
    rows = WIDE_ROWS if function is np.median else np.random.default_rng(16).gamma(2, 20, (6000, 10)).round(2)
    rows = np.insert(rows, row_index, function(rows[section], axis=0), axis=0)
    with pytest.raises(InvalidInputError, match=f"row {row_index} "):
        count_rows(tmp_path, [format_rows(rows)], ",".join(["id", *"qrstuvwxyz"[: rows.shape[1]]]))


@pytest.mark.parametrize("function", [np.sum, np.mean, np.median, np.min, np.max, np.std, np.var])
@pytest.mark.parametrize(
    ("row_index", "start", "end"), [(106, 100, 106), (100, 100, 109), (3000, 700, 3000), (700, 700, 3000)]
)
def test_statistics_of_a_short_or_long_inner_section_are_refused(
    tmp_path, monkeypatch, row_index, start, end, function
):
    monkeypatch.setattr(csv_records, "BLOCK_BYTES", 50_000)
    rows = np.random.default_rng(16).lognormal(4, 1, (end + 500, 10)).round(2)
    rows = np.insert(rows, row_index, function(rows[start:end], axis=0), axis=0)
    ids = [f"T{index}" for index in range(len(rows))]
    if end - start < 10 and function in (np.mean, np.median):  # With an id, it may be an imputed record.
        ids[row_index] = ""
    with pytest.raises(InvalidInputError, match=f"row {row_index} "):
        count_rows(tmp_path, ["".join(map(format_rows, rows, ids))], ",".join(["id", *"qrstuvwxyz"]))


@pytest.mark.parametrize("start", [100, 110])
@pytest.mark.parametrize("has_dominant_row", [False, True])
def test_subtotal_of_partly_proportional_rows_is_refused(tmp_path, start, has_dominant_row):
    rows = np.random.default_rng(16).lognormal(4, 1, (300, 6)).round(2)
    if has_dominant_row:
        rows[111] *= 1000
    else:
        rows[:, :3] = (rows[:, :1] * [1, 0.19, 1.19]).round(2)
    rows[101:107] = 0
    rows[114] = rows[start:114].sum(axis=0)
    with pytest.raises(InvalidInputError, match="row 114 "):
        count_rows(tmp_path, [format_rows(rows)], "id,u,v,w,x,y,z")


@pytest.mark.parametrize("function", [np.mean, np.median])
def test_record_that_is_imputed_from_a_rolling_window_is_read(tmp_path, function):
    rows = WIDE_ROWS[:300].copy()
    rows[104] = function(rows[100:104], axis=0)
    assert count_rows(tmp_path, [format_rows(rows, "T{}")], "id,v,w,x,y,z") == 300


@pytest.mark.parametrize("kind", ["settlement", "quantities", "interpolation", "imputed means"])
def test_record_that_matches_an_inner_section_is_read(tmp_path, kind):
    rows = np.random.default_rng(16).lognormal(8, 1, (3000, 5)).round(2)
    if kind == "settlement":
        rows[105] = rows[100:105].sum(axis=0)
        rows[:, 2:] = rows[:, :2] @ [[1, 1, 2], [1, -1, 1]]
    elif kind == "imputed means":
        rows = np.vstack([rows[:2500], rows[:2500].mean(axis=0), rows[:2500][::-1]])
        rows[:20] += 100
        rows[-20:] -= 100
        rows[[0, -1]] += [[2000], [-2000]]
    else:
        rows[80:100] *= kind == "quantities"
        rows[100:103] = np.outer([1, 2, 3], rows.max(axis=0) + 1)
    assert count_rows(tmp_path, [format_rows(rows, "T{}")], "id,v,w,x,y,z") == len(rows)


def test_repayment_of_an_inner_section_in_two_currencies_is_read(tmp_path):
    amounts = np.random.default_rng(16).lognormal(15, 1, 300).round(2)
    amounts[140] = amounts[100:140].sum()
    assert count_rows(tmp_path, [format_rows(np.outer(amounts, [1, 161]), "T{}")]) == 300


@pytest.mark.parametrize("seed", [27, 137, 152, 195])
def test_drifting_records_with_optional_ids_are_read(tmp_path, seed):
    generator = np.random.default_rng(seed)
    rows = 100 + generator.normal(0, 0.3, (1500, 1)).cumsum(axis=0) + generator.normal(0, 0.03, (1500, 4))
    ids = np.where(generator.random(1500) < 0.07, "", [f"C{index}" for index in range(1500)])
    assert count_rows(tmp_path, ["".join(map(format_rows, rows, ids))], "id,w,x,y,z") == 1500


@pytest.mark.parametrize(("seed", "null_fraction"), [(0, 0.3), (3, 0.05), (4, 0.3)])
def test_dependent_features_with_nulls_are_read(tmp_path, seed, null_fraction):
    generator = np.random.default_rng(seed)
    rows = 100 + generator.normal(0, 0.2, (60, 1)).cumsum(axis=0) + np.arange(32)
    rows[generator.random(rows.shape) < null_fraction] = np.nan
    assert count_rows(tmp_path, [format_rows(rows, "T{}")], WIDE_HEADER) == 60


def test_memory_for_the_estimates_of_nulls_is_linear_in_the_features():
    rows = np.random.default_rng(0).normal(size=(100, 1)) + np.arange(2048)
    expected, rows[0, -1] = rows[0, -1], np.nan
    tracemalloc.start()
    try:
        assert csv_nulls.fill_dependent_nulls(rows, rows)[0, -1] == pytest.approx(expected)
        assert tracemalloc.get_traced_memory()[1] < 10 * rows.nbytes
    finally:
        tracemalloc.stop()


def test_quantities_of_one_product_in_single_precision_are_read(tmp_path):
    rows = WIDE_ROWS[:300].copy()
    rows[100:103] = np.outer([1, 2, 3], rows[100])
    content = "".join(",".join(["card", *map(str, row)]) + "\n" for row in rows.astype(np.float32).tolist())
    assert count_rows(tmp_path, [content], "id,v,w,x,y,z") == 300


def test_single_record_with_the_imputed_means_of_a_long_file_is_read(tmp_path):
    rows = np.random.default_rng(0).normal(4, 0.5, (6000, 10)).round(2)
    rows = np.insert(rows, 4000, rows.mean(axis=0), axis=0)
    assert count_rows(tmp_path, [format_rows(rows, "T{}")], ",".join(["id", *"qrstuvwxyz"])) == 6001


@pytest.mark.parametrize("text", ["", "all", "All regions"])
def test_line_with_the_means_of_a_long_file_without_ids_is_refused(tmp_path, text):
    rows = np.random.default_rng(0).normal(4, 0.5, (6000, 10)).round(2)
    content = format_rows(rows[:4000]) + format_rows(rows.mean(axis=0), text) + format_rows(rows[4000:])
    with pytest.raises(InvalidInputError, match="row 4000 "):
        count_rows(tmp_path, [content], ",".join(["region", *"qrstuvwxyz"]))
