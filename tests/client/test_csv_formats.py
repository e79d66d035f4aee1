"""Number formats, and lines that are not records. Each result must hold for any division into blocks and files."""

from contextlib import nullcontext

import numpy as np
import pyarrow as pa
import pytest
from hypothesis import given, settings
from hypothesis import strategies as st

from coded_kmeans import CsvFiles, InvalidInputError, JobSpec, fit_initial_centers, load_job
from coded_kmeans.client.sources.csv import records as csv_records
from coded_kmeans.client.sources.source_files import open_job_sources, open_sources
from tests.cli.support import CommandRunner
from tests.support.inputs import NAMES


@pytest.fixture(params=[16, csv_records.BLOCK_BYTES])
def directory(request, tmp_path, monkeypatch):
    monkeypatch.setattr(csv_records, "BLOCK_BYTES", request.param)
    return tmp_path


def read_upload(directory, *contents, suffix="csv", **options):
    """Return the rows of one file per content, with -1 for a null. Only `y` is nullable."""
    for index, content in enumerate(contents):
        (directory / f"part-{index}.{suffix}").write_bytes(content.encode() if isinstance(content, str) else content)
    sources = open_sources(CsvFiles(directory, **options), NAMES, nullable_indexes={1})
    passes = [np.concatenate([chunk for source in sources for chunk in source.read_chunks(7)]) for _ in range(2)]
    np.testing.assert_array_equal(*passes)
    return np.nan_to_num(passes[0], nan=-1).tolist()


@pytest.mark.parametrize(
    ("contents", "expected"),
    [
        (["x;y\n" + "0;1\n" * 30 + "12,5;2\n"], [[0, 1]] * 30 + [[12.5, 2]]),
        (["x;y\n1200,5  ;3 \n"], [[1200.5, 3]]),
        (["x;y\n1,250;3\n", "x;y\n,5;4\n"], [[1.25, 3], [0.5, 4]]),
        (["x\ty\n" + "1.250\t1\n" * 30 + "0.250\t1\n" * 10], [[1.25, 1]] * 30 + [[0.25, 1]] * 10),
        (["x,y\n" + "1.250,+3\n" * 30, "x,y\n0.250,1\n"], [[1.25, 3]] * 30 + [[0.25, 1]]),
        (["x,y\n0,0\n1,0\n0,1\n1,1\n"], [[0, 0], [1, 0], [0, 1], [1, 1]]),
        (["x,y\n1,2\n1,2\n", "x,y\n1,-2\n-1,2\n0,0\n"], [[1, 2], [1, 2], [1, -2], [-1, 2], [0, 0]]),
        (["x,y\n1,5\n2,6\n3,7\n"], [[1, 5], [2, 6], [3, 7]]),
        ([f"x,y\n{x},\n" for x in (9542, 459906381, 459920666)], [[9542, -1], [459906381, -1], [459920666, -1]]),
        ([f"x,y\n{x},\n" for x in (0, 1, -96964, -96964)], [[0, -1], [1, -1], [-96964, -1], [-96964, -1]]),
        (["x,y,\n1,2,   \n"], [[1, 2]]),
        (["x, y\n1, true\n2, false\n"], [[1, 1], [2, 0]]),
        (["x,y\n" + "1,\n" * 30 + "2,t\n3,f\n"], [[1, -1]] * 30 + [[2, 1], [3, 0]]),
        (["x;y\n1,5;.\n2;      \n3;  NULL \n"], [[1.5, -1], [2, -1], [3, -1]]),
        (['note,x,y\n"{""a"": ""\\""b\\""""}",1,\n'], [[1, -1]]),
        (["", "\ufeff\r\n", "x,y\n1,2\n"], [[1, 2]]),
        (["Branch:,4711,\n\nid,x,y\na,1,2\n"], [[1, 2]]),
        (["Accounts as of January 7, 2027\nid,x,y\na,1,2\n"], [[1, 2]]),
        (["x,y\n1,2\n\x1a", "x,y\n3,4\x1a"], [[1, 2], [3, 4]]),
        (["id,x,y\n--,-,-\na,1,2\n"], [[1, 2]]),
        (["id,class,x,y\na,Average,1,2\nb,Trailer,3,4\nc,Total Energies,5,6\n"], [[1, 2], [3, 4], [5, 6]]),
        (["id,x,y\nTotalEnergies,1,2\nSummers Ltd,3,4\nSUM-001,5,6\n"], [[1, 2], [3, 4], [5, 6]]),
    ],
)
def test_unambiguous_upload_is_read(directory, contents, expected):
    assert read_upload(directory, *contents) == expected


@pytest.mark.parametrize(
    ("contents", "message"),
    [
        (["x;y\n980;7\n77.500;1.204\n"], r"row 1 .*'x' has the ambiguous form 1\.234.*--decimal-separator"),
        (['x,y\n"1,770",3\n"40,250",7\n"12,50",1\n'], "ambiguous form 1,234.*--decimal-separator"),
        (["x;y\n" + "1.770;1\n" * 30 + "1.77;1\n" * 9], "ambiguous form"),
        (["x;y\n1.770;3\n", "x;y\n1;2\n"], "part-0.csv: row 0 .* ambiguous form"),
        (["x;y\n1200,5;3\n", "x;y\n2.770;3\n"], "part-1.csv: row 0 .* ambiguous.*--decimal-separator"),
        (["x;y\n2.770;3\n", "x;y\n1200,5;3\n"], "part-1.csv: row 0 .* ambiguous.*--decimal-separator"),
        (['x,y\n"1,770.5",3\n'], "thousands separators .*--decimal-separator"),
        (["x,y\n980,7\n77.500,1.204\n"], r"row 1 .*'x' has the ambiguous form 1\.234.*--decimal-separator"),
        (["id,x,y\na,77.5,2\nb,-3,4\nRazem,74.5,6\n"], "row 2 .* sum of other rows.*--allow-totals"),
        (["x,y\n77,2\n3,\n80,2\n\n", "x,y\n1,2\n"], "part-0.csv: row 2 .* sum of other rows"),
        (["x,y\n77,2\n3,4\n80,\n"], "row 2 .* sum of other rows"),
        (["x,y\n80,6\n77,2\n3,4\n"], "row 0 .* sum of other rows"),
        (["x,y\n77,2\n3,4\n80,6\n40,3\n"], "row 2 .* sum of other rows"),
        (["x,y\n" + "77.33,0.5\n" * 100 + "7733.33,0.5\n"], "row 100 .* sum of other rows"),
        ([b"id,x,y\na,77,2\nZ\xfcrich Total,77,2\n"], "row 1 .* totals"),
        (["x,y,\n1,2,\n77,5,3\n"], "row 1 .* unquoted decimal comma"),
        (["x,y\n1,77\n", "x,y\n1,0\n2,T\n"], "part-1.csv: row 1 .*'y' is not true or false"),
        (["id,x,y\na1,1,2\nGesamtergebnis,77,2\n"], "row 1 .* totals"),
        (["id,x,y\na,77,2\nTotal,77,2\nb,3,4\nTotal,3,4\n"], "row 1 .* totals .*--allow-totals"),
        (["id,x,y\na,77,2\nTotal,77,2\nAverage,77,2\n"], "row 1 .* totals"),
        (['id,x,y\na,77,2\n"Total","77","2"\n"","",""\n'], "row 1 .* totals"),
        (["id,x,y\na,77,2\nTRAILER,77,2\n"], "row 1 .* totals"),
        (["id,x,y\na,77,2\nNorth Total,77,2\nb,3,4\n"], "row 1 .* totals"),
        (["id,x,y\na,77,2\nTotal North,77,2\nb,3,4\n"], "row 1 .* totals .*--allow-totals"),
        (["id,x,y\nSumme Nord,77,2\na,77,2\n"], "row 0 .* totals"),
        (["id,x,y\na,77,2\nNorth subtotal (EUR),77,2\n"], "row 1 .* totals"),
        (["id,name,x,y\n1,a,77,2\n,Total North,77,2\n"], "row 1 .* totals"),
        ([",id,x,y\n0,a,77,2\n1,Total North,77,2\n"], "row 1 .* totals"),
        (["x,y,id\n77,2,a\n77,2,Total North\n"], "row 1 .* totals"),
        (["id,x,y\na,77,2\nTOTAL GÉNÉRAL,77,2\n"], "row 1 .* totals"),
        (["branch,id,x,y\n,Total,77,2\nn,a,77,2\n"], "row 0 .* totals"),
        (["x,y,id\n77,2,a\n77,2,Subtotal\n3,4,b\n"], "row 1 .* totals"),
        (["a,true,false\nid,x,y\nb,false,true\n"], "a line before it is a valid record"),
        (["a,77,\nid,x,y\nb,1,2\n"], "a line before it is a valid record"),
        (['a,"1,770.5",3\n\nid,x,y\nb,1,2\n'], "a line before it is a valid record"),
        (['note;x;y\n"big;,5;3\n77";-40,25;7\n'], "row 0 .* ambiguous quoting"),
        (['x,note,y\n1,"a\\",\n77,b",2\n'], "row 0 .* ambiguous quoting"),
        (["x,y\n1,2\n\n77 rows selected.\n"], "row 1 .* footer"),
        (["id,x,y\n--,-,-\na,1,2\n\n(77 rows affected)\n"], "row 1 .* footer"),
        (["x,y\n77,2\n\ufeffx,y\n3,4\n"], "row 1 .* repeats the header"),
    ],
)
def test_refusal_names_the_cause_and_omits_the_value(directory, contents, message):
    with pytest.raises(InvalidInputError, match=message) as error:
        read_upload(directory, *contents)
    assert "77" not in str(error.value).removeprefix(str(directory))


@pytest.mark.parametrize("first_line", ["true,false", "t,f", "NA,nan", '"1,200.50","3,100.00"', ",5;1.000,5"])
def test_first_record_is_not_taken_for_a_header(tmp_path, first_line):
    (tmp_path / "a.csv").write_text(f"{first_line}\n1,0\n")
    with pytest.raises(InvalidInputError, match=r"must be a header|delimiter is ambiguous"):
        open_sources(tmp_path / "a.csv")


def test_options_decide(directory):
    content = "id;x;y\na;12.500;3\nTotal;-1.250;4\n"
    for separator, expected in (("comma", [[12500, 3], [-1250, 4]]), ("point", [[12.5, 3], [-1.25, 4]])):
        assert read_upload(directory, content, decimal_separator=separator, allow_totals=True) == expected
    with pytest.raises(InvalidInputError, match=r"row 1 .*'x' has a ',' that is not a thousands separator"):
        read_upload(directory, 'x,y\n"1,200",\n"12,50",1\n', decimal_separator="point")
    with pytest.raises(InvalidInputError, match="decimal_separator must be"):
        CsvFiles(directory, decimal_separator=";")


def test_option_makes_sums_a_record(directory):
    assert read_upload(directory, "x,y\n1,2\n2,4\n3,6\n", allow_totals=True) == [[1, 2], [2, 4], [3, 6]]


@pytest.mark.parametrize(
    ("values", "options", "is_ambiguous"),
    [
        (["12.500", "1.250", "99.125"], {"upper_bounds": 100}, False),
        (["-12.500", "-1.250", "-99.125"], {"upper_bounds": 10**5, "lower_bounds": -5000}, False),
        (["12.500", "1.250", "99.125"], {"upper_bounds": 10**5}, True),
        (["12.500", "1.250", "99.125"], {"upper_bounds": 12, "transforms": [{"function": "log1p"}]}, True),
        (["912.500"] * 20 + ["1.250"] * 30, {"upper_bounds": 10**5, "clip": True}, True),
        (["3", "7", "1.204"], {"upper_bounds": 1000}, True),
    ],
)
def test_bounds_exclude_thousands_only_if_most_values_would_exceed_them(directory, values, options, is_ambiguous):
    (directory / "a.csv").write_text("\n".join(["x", *values]))
    job = JobSpec.create(cluster_count=1, iteration_count=1, feature_count=1, **{"lower_bounds": 0, **options})
    (source,) = open_job_sources(directory, job.parameters)
    for _ in range(2):
        with pytest.raises(InvalidInputError, match="ambiguous form") if is_ambiguous else nullcontext():
            assert np.concatenate(list(source.read_chunks(7)))[:, 0].tolist() == list(map(float, values))


def test_bounds_also_decide_for_centers_and_a_center_may_be_a_sum(tmp_path):
    (tmp_path / "a.csv").write_text("x,y\n1.250,1.250\n2.500,2.500\n3.750,3.750\n")
    keys = "initial_centers = 'a.csv'\niteration_count = 1\nlower_bounds = 0\nupper_bounds = "
    (tmp_path / "job.toml").write_text(keys + "[10, 20]")
    assert load_job(tmp_path / "job.toml").initial_centers[:, 0].tolist() == [1.25, 2.5, 3.75]
    options = {"cluster_count": 1, "minimum_row_count": 3}
    assert fit_initial_centers(
        CsvFiles(tmp_path / "a.csv", allow_totals=True), upper_bounds=10, **options
    ).tolist() == [[2.5, 2.5]]
    (tmp_path / "job.toml").write_text(keys + "5000")
    with pytest.raises(InvalidInputError, match=r"ambiguous form .* use a \.npy"):
        load_job(tmp_path / "job.toml")


@pytest.mark.parametrize("row_count", [3, 10, 100, 1000])
def test_ordinary_files_with_three_decimals_are_read(tmp_path, row_count):
    generator = np.random.default_rng(0)
    for mean, deviation in [(0, 1), (50, 10), (500, 100), (5000, 2000)] * 5:
        rows = generator.normal(mean, deviation, (row_count, 2))
        np.savetxt(tmp_path / "a.csv", rows, "%.3f", ",", header="x,y", comments="")
        bounds = {"lower_bounds": mean - 10 * deviation, "upper_bounds": mean + 10 * deviation}
        job = JobSpec.create(cluster_count=1, iteration_count=1, feature_names=NAMES, **bounds)
        (source,) = open_job_sources(tmp_path, job.parameters)
        np.testing.assert_allclose(*source.read_chunks(2000), rows, atol=0.00051)


@settings(max_examples=150, deadline=None)
@given(
    st.lists(st.integers(-(10**5), 10**5) | st.integers(0, 10**10), min_size=1, max_size=6),
    st.integers(0, 4),
    st.sampled_from([("", "."), ("", ","), (",", "."), (".", ","), ("'", "."), ("\u202f", ",")]),
)
def test_no_locale_is_misread(tmp_path_factory, integers, digit_count, separators):
    directory, expected = tmp_path_factory.mktemp("locale"), [[each / 10**digit_count, -1] for each in integers]
    translation = str.maketrans(dict(zip(",.", separators, strict=True)))
    contents = [f"x;y\n{value:,.{digit_count}f};\n".translate(translation) for value, _ in expected]
    separator = {".": "point", ",": "comma"}[separators[1]]
    assert read_upload(directory, *contents, decimal_separator=separator) == expected
    try:
        assert read_upload(directory, *contents) == expected
    except InvalidInputError as error:
        assert "--decimal-separator" in str(error)


@pytest.mark.parametrize(("suffix", "codec"), [("csv.gz", "gzip"), ("txt.bz2", "bz2"), ("csv.zst", "zstd")])
def test_concatenated_compressed_streams_are_read(tmp_path, suffix, codec):
    content = b""
    for part in (b"x,y\n1,2\n", b"", b"3,4\n"):
        with pa.CompressedOutputStream(buffer := pa.BufferOutputStream(), codec) as stream:
            stream.write(part)
        content += buffer.getvalue().to_pybytes()
    assert read_upload(tmp_path, content, suffix=suffix) == [[1, 2], [3, 4]]


def test_quoted_fields_that_end_in_nul_lose_no_rows(tmp_path):
    lines = [f'{index},1,"{"a" * (60 + index % 8)}\0"\n' for index in range(20_000)]
    assert read_upload(tmp_path, "".join(["x,y,note\n", *lines])) == [[index, 1] for index in range(20_000)]


@pytest.mark.parametrize(("header", "lines"), [("id,x,y", "a,1.5,2\nb,,\n"), ("x,y", "1.5,2\nNA,NA\n")])
def test_blocks_with_rows_of_nulls_are_not_searched_for_blank_lines(directory, monkeypatch, header, lines):
    """That search holds the GIL, and takes many times as long as parsing."""
    (directory / "a.csv").write_text(f"{header}\n{lines * 100}")
    monkeypatch.delattr(csv_records.RecordSplitter, "remove_blank_records")
    (source,) = open_sources(directory, NAMES, nullable_indexes={0, 1})
    np.testing.assert_array_equal(next(source.read_chunks(999)), [[1.5, 2], [np.nan, np.nan]] * 100)


def test_command_line_options(tmp_path):
    runner, command = CommandRunner(tmp_path), ("reference", "job.toml", "a.txt", "--output-directory", "result")
    keys = 'cluster_count = 1\niteration_count = 1\nfeature_names = ["x"]\nlower_bounds = 0\nupper_bounds = 65535\n'
    (tmp_path / "job.toml").write_text(keys)
    (tmp_path / "a.txt").write_text("id;x\na;12.500\nTotal;500\n")
    assert "--decimal-separator" in runner.read_error(*command, "--allow-totals")
    runner.run_command(*command, "--allow-totals", "--decimal-separator", "comma")
    assert np.load(tmp_path / "result/centers.npy").tolist() == [[6500]]
