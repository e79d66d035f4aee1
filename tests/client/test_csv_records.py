"""Every record of a CSV file is read once, or the file is refused."""

import random

import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq
import pytest

from coded_kmeans import InvalidInputError, JobSpec, load_job
from coded_kmeans.client.sources.csv import records as csv_records
from coded_kmeans.client.sources.source_files import open_job_sources, open_sources
from tests.client.test_csv import format_field
from tests.support.inputs import NAMES


@pytest.fixture(params=[16, csv_records.BLOCK_BYTES])
def read_records(request, tmp_path, monkeypatch):
    """The function returns the id and the features of each record of one file per content, with -1 for a null."""
    monkeypatch.setattr(csv_records, "BLOCK_BYTES", request.param)

    def read_contents(*contents, nullable_indexes=frozenset({1})):
        for index, content in enumerate(contents):
            (tmp_path / f"part-{index}.csv").write_bytes(content.encode())
        return [
            (record_id, *row)
            for source in open_sources(tmp_path, NAMES, nullable_indexes=nullable_indexes)
            for rows, ids in source.read_blocks("id")
            for record_id, row in zip(ids.to_pylist(), np.nan_to_num(rows, nan=-1).tolist(), strict=True)
        ]

    return read_contents


@pytest.mark.parametrize(
    ("contents", "message"),
    [
        (['id,x,y\na,1,2\n"big, red,3,4\nb,5,60\n55",7,8\n'], "row 1 .* ambiguous quoting"),
        (['id,x,y\n"big\nred,3,4\n55",7,8\n'], "row 0 .* ambiguous quoting"),
        (['id,x,y\n"big,,4\nb,5,60\n55",7,8\n'], "row 0 .* ambiguous quoting"),
        (['x,y,id\n1,2,"big, red\n3,4,55"\n'], "row 0 .* ambiguous quoting"),
        (['x,id,y\n1,"big,?\n3,b,4\n?,55",8\n'], "row 0 .* ambiguous quoting"),
        (["id,x,y\na,1,2\n \n,,\nb,3,5\n"], "row 1 .* only empty fields"),
        (["id,x,y\na,1,2\n" + '"","",""\n' * 9 + "b,3,5\n"], "row 1 .* only empty fields"),
        (["id,x,y\na,1,2\n,,\n", "id,x,y\nb,3,5\n"], "part-0.csv: row 1 .* only empty fields"),
        (["id,x,y\n,,\n", "id,x,y\nb,3,5\n"], "part-0.csv: row 0 .* only empty fields"),
        (["x,y,id\n1,2,a" + "\0" * 512 + "b\n3,5,c\n"], "NUL bytes"),
        (["x,y,id\n1,2,a\n3,5,c" + "\0" * 20], "NUL bytes"),
        (["Title\nx,y,id,no" + "\0" * 4096 + "te\n3,5,c,d\n"], "NUL bytes"),
        (["id,x,y\na,12.500,0.5\nb,980,0.25\nc,1.204,0.125\n"], "row 0 .*'x' has the ambiguous form"),
        (["id,x,y\n" + "a,980,0.5\n" * 30, "id,x,y\nb,1.000,0.25\n"], "part-1.csv: row 0 .*'x' has the ambiguous form"),
        (["id;x;y\n" + "a;12,500;0,5\n" * 30 + "b;980;0,25\n"], "row 0 .*'x' has the ambiguous form"),
        (["id,x,y\n" + "a,980,0.5\n" * 30 + "b,0x10,0.25\n"], "row 30 .*'x' is not a number"),
    ],
)
def test_file_that_may_be_misread_is_refused(read_records, contents, message):
    with pytest.raises(InvalidInputError, match=message):
        read_records(*contents)


@pytest.mark.parametrize(
    ("content", "expected"),
    [
        ('id,city,x,y\n"12\\"",A,1,""\nb,B,3,5\nc,", C",7,9\n', [('12"', 1, -1), ("b", 3, 5), ("c", 7, 9)]),
        ('id,x,y,note\n"a\\"",1,2,",7,9,b"\n', [('a"', 1, 2)]),
        ('id,x,y\na,1,\n"b, c\\\\",3,5\n', [("a", 1, -1), ("b, c\\\\", 3, 5)]),
        ('id,x,y\na,1,\n"b, c\\",3,5\n', [("a", 1, -1), ("b, c\\", 3, 5)]),
        ('id\tx\ty\na"\t1\t2\n"Best" Pizza\t3\t5\n"\t7\t9\n', [('a"', 1, 2), ('"Best" Pizza', 3, 5), ('"', 7, 9)]),
        ('id\tx\ty\n"a\tb"\t1\t2\n', [("a\tb", 1, 2)]),
        ("id,x,y\na,1,2\n" + ",,\n" * 20, [("a", 1, 2)]),
        ("id,x,y\na,12.500,0.500\nb,980.000,\n", [("a", 12.5, 0.5), ("b", 980, -1)]),
    ],
)
def test_ordinary_file_is_read(read_records, content, expected):
    assert read_records(content) == expected


def test_last_record_of_empty_fields_is_refused_if_it_may_be_a_row(read_records):
    with pytest.raises(InvalidInputError, match=r"row 1 .* only empty fields"):
        read_records("id,x,y\na,1,2\n,,\n", nullable_indexes={0, 1})


def test_record_of_empty_fields_is_refused_before_a_parquet_file(tmp_path, read_records):
    pq.write_table(pa.table({"id": ["b"], "x": [3], "y": [5]}), tmp_path / "part-1.parquet")
    with pytest.raises(InvalidInputError, match=r"row 1 .* only empty fields"):
        read_records("id,x,y\na,1,2\n,,\n")


@pytest.mark.slow
@pytest.mark.parametrize("dialect", ["spark", "minimal", "quoted"])
def test_generated_quoting_is_read_exactly(read_records, dialect):
    generator, tokens = random.Random(0), ["a", ",", '"', "\\", '\\"', " ", "7"]
    for _ in range(150):
        lines, expected = ["note,x,id,y,memo"], []
        for index in range(generator.randint(1, 6)):
            note, memo = (format_field("".join(generator.choices(tokens, k=3)), dialect) for _ in range(2))
            lines.append(f"{note},{3**index},T{index},{generator.choice(['', 2 * chr(34)])},{memo}")
            expected.append((f"T{index}", 3**index, -1))
        assert read_records("\n".join(lines)) == expected


def load_centers(directory, name, extra_keys=""):
    keys = f"initial_centers = '{name}'\niteration_count = 1\nlower_bounds = 0\nupper_bounds = 8\n"
    (directory / "job.toml").write_text(keys + extra_keys)
    return load_job(directory / "job.toml")


@pytest.mark.parametrize("withheld_index", [0, 1, 2])
@pytest.mark.parametrize("names", [["x"], ["x", "y"]])
def test_row_of_nulls_is_a_withheld_center(tmp_path, withheld_index, names):
    values = [None if index == withheld_index else index + 1.5 for index in range(3)]
    lines = [",".join([str(value or "")] * len(names)) or '""' for value in values]
    (tmp_path / "a.csv").write_text("\n".join([",".join(names), *lines]))
    pq.write_table(pa.table(dict.fromkeys(names, values)), tmp_path / "a.parquet")
    np.save(tmp_path / "a.npy", np.array([values] * len(names), float).T)
    for name, keys in (("a.csv", "cluster_count = 3" if withheld_index == 2 else ""), ("a.parquet", "")):
        np.testing.assert_array_equal(*(load_centers(tmp_path, each, keys).initial_centers for each in (name, "a.npy")))


def test_tables_need_the_columns_of_a_table_of_centers(tmp_path):
    centers, rows = pa.table({"y": [1, 2], "x": [3, 5]}), pa.table({"x": [1], "y": [2]})
    pq.write_table(centers, tmp_path / "a.parquet")
    pq.write_table(centers.rename_columns(["0", "1"]), tmp_path / "unnamed.parquet")
    (tmp_path / "a.csv").write_text("y,x\n1,3\n2,5\n")
    frame_job = JobSpec.create(initial_centers=centers, iteration_count=1, lower_bounds=0, upper_bounds=8)
    for job in (load_centers(tmp_path, "a.csv"), load_centers(tmp_path, "a.parquet"), frame_job):
        assert open_job_sources(rows.select(["y", "x"]), job.parameters, job.column_digest)
        with pytest.raises(InvalidInputError, match="initial_centers"):
            open_job_sources(rows, job.parameters, job.column_digest)
    assert load_centers(tmp_path, "unnamed.parquet").column_digest is None


@pytest.mark.parametrize("lines", ['1\t2\t"a ""b', '1\t2\t"a \\"b', '1\t2\t"a ""b"""\n3\t5\t"first line\n'])
def test_tsv_that_is_truncated_inside_quotes_is_refused(read_records, lines):
    with pytest.raises(InvalidInputError, match="malformed quoting"):
        read_records("x\ty\tid\n" + lines)


@pytest.mark.parametrize(
    "lines",
    [
        '"T1"\t1\t2\t"ALDI"\n"T2"\t3\t5\t"5" disk"\n',
        'T1\t1\t2\t"Best" Pizza\n"T""2"\t3\t5\tALDI\n',
        *(
            f'T1\t1\t2\ta\n{field}\t3\t5\tb\nT3\t9\t4\tc\n"5" disk"\t7\t1\td\n'
            for field in ('"Smith, J"', '"Smith, J" ', '"J \\"S\\""')
        ),
    ],
    ids=["quoted texts", "later escaped quote", "one quoted id", "padded id", "backslash"],
)
def test_malformed_quote_in_a_tsv_with_quoting_is_refused(read_records, lines):
    with pytest.raises(InvalidInputError, match="malformed quoting"):
        read_records("id\tx\ty\tnote\n" + lines)


@pytest.mark.parametrize("field", ['"Best" Pizza', '"Best Pizza\n', '"Best Pizza\r'])
def test_unquoted_tsv_with_a_quote_in_its_last_line_is_read(read_records, field):
    assert read_records(f"x\ty\tid\n1\t2\t{field}") == [(field.strip(), 1, 2)]


@pytest.mark.parametrize("footer", [",,\n", ",,\n" * 20, "Exported 2027-01-01,,\n"])
def test_footer_of_indexed_centers_is_no_withheld_center(tmp_path, footer):
    (tmp_path / "a.csv").write_text(content := ",x,y\n0,1.5,2\n1,7,6.5\n2,,\n")
    assert len(load_centers(tmp_path, "a.csv").initial_centers) == 3
    (tmp_path / "a.csv").write_text(content + footer)
    if footer.startswith(","):
        assert len(load_centers(tmp_path, "a.csv").initial_centers) == 3
    else:
        with pytest.raises(InvalidInputError, match=r"row 3 .* footer"):
            load_centers(tmp_path, "a.csv")


def test_empty_record_that_ends_centers_without_an_index_is_refused(tmp_path):
    (tmp_path / "a.csv").write_text("x,y,size\n1.5,2,40\n7,6.5,90\n,,\n")
    with pytest.raises(InvalidInputError, match=r"row 2 .* only empty fields"):
        load_centers(tmp_path, "a.csv", "feature_names = ['x', 'y']")


@pytest.mark.parametrize("empty_row_count", [1, 2000])
def test_cluster_count_decides_whether_final_empty_records_are_centers(tmp_path, empty_row_count):
    (tmp_path / "a.csv").write_text("x,y\n1.5,2\nNaN,NaN\n")
    assert len(load_centers(tmp_path, "a.csv").initial_centers) == 2
    (tmp_path / "a.csv").write_text("x,y\n1.5,2\n7,6.5\n" + ",\n" * empty_row_count)
    for cluster_count in (2, 3):
        assert len(load_centers(tmp_path, "a.csv", f"cluster_count = {cluster_count}").initial_centers) == cluster_count
    with pytest.raises(InvalidInputError, match=r"row 2 .* only empty fields.* set cluster_count"):
        load_centers(tmp_path, "a.csv")
    with pytest.raises(InvalidInputError, match="has 2 rows, but cluster_count is 1"):
        load_centers(tmp_path, "a.csv", "cluster_count = 1")


def test_skipped_empty_records_are_reported_once(tmp_path, caplog):
    (tmp_path / "a.csv").write_text("id,x,y\na,1,2\n,,\n")
    (source,) = open_sources(tmp_path, ["x", "y"])
    assert [len(chunk) for _ in range(2) for chunk in source.read_chunks(10)] == [1, 1]
    assert caplog.text.count("from row 1 (0-based index) on have only empty fields") == 1
