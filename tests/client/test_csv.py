"""CSV dialects and malformed CSV files."""

import os
import re
from unittest import mock

import numpy as np
import pyarrow as pa
import pytest
from hypothesis import example, given, settings
from hypothesis import strategies as st

from coded_kmeans import InvalidInputError
from coded_kmeans.client.sources.csv import records as csv_records
from coded_kmeans.client.sources.formats import open_source
from tests.support.inputs import EXPECTED_ROWS, NAMES, read_rows


@pytest.mark.parametrize(
    "content",
    [
        b"x,y\n1.5,-2\n1000,0.1",
        b"\xef\xbb\xbfx,y\r\n1.5,-2\r\n1e3,0.1\r\n\r\n",
        b"\n\ny;x\n-2;1.5\n\n0.1;1000\n",
        b"X\tY\r1.5\t-2\r1000\t.1\r",
        b'id|"x"| y |a,b\n"a|\n""b"|"1.5"| -2|\nM\xfcller|1000|0.1|\n',
        b"x,y,currency\n1.5,-2,SUM\n1000,0.1,SUM\n",
        b"x,y,name\n1.5,-2,Total\n1000,0.1,Total Energies\n",
        b'x,y,note\n1.5,-2,5" disk\n1000,0.1,"a,\nTotal,"\n',
        b'x,y,memo\n1.5,-2,"55\\""\n1000,0.1,"a \\"b\\", c\\\\"\n',
        b'x,y,path\n1.5,-2,"C:\\" \n1000,0.1,"D:\\"\n',
        b'id,x,y\n"Street 1,\n2,3\n",1.5,-2\n"\n",1000,0.1\n',
        b'x,y\n,,\n1.5,-2\n \t \n""\n1000,0.1\n,,,\n',
        b'id,x,y\na,1.5,-2\nb,1000,0.1\n"","",""\n,,,\n,,',
        b"\xef\xbb\xbfsep=;\r\nx;y;a,b\r\n1.5;-2;\r\n1000;0.1;\r\n",
        b"x;y\n1,5;-2\n1000;0,1\n",
        b'x,y\n"1,5",-2\n1000,"0,1"\n',
        b'Export of 1 March,\n"Cards, all",\n\nx,y\n1.5,-2\n1000,0.1\n',
        b"x y\n1.5 -2\n1000 0.1\n",
        b",x,y,X,\n0,1.5,-2,7,\n1,1000,0.1,7,\n",
    ],
)
def test_csv_variants_give_the_same_rows(tmp_path, content):
    (tmp_path / "a.csv").write_bytes(content)
    assert read_rows(tmp_path / "a.csv") == EXPECTED_ROWS


def test_late_decimal_comma_is_read(tmp_path):
    (tmp_path / "a.csv").write_bytes(b"x;y\n1;2\n\n3;77,5\n")
    assert read_rows(tmp_path / "a.csv") == [[1, 2], [3, 77.5]]


@pytest.mark.parametrize(
    ("content", "feature_names", "message"),
    [
        (b"1,77\n3,4\n", (), "must be a header"),
        (b"1,77\n3,4\n", NAMES, r"columns \['x', 'y'\] are missing from the first line"),
        (b"", NAMES, "must be a header"),
        (b"x,y\n\n", NAMES, "0 rows"),
        (b"x,y,x\n1,2,3\n", NAMES, "'x' is ambiguous"),
        (b"a,b;c\n1,2;3\n", (), "delimiter is ambiguous"),
        ("x,y\n1,2\n".encode("utf-16"), NAMES, "UTF-16"),
        (b"x;y\n1;2\n\n3;77,500\n", NAMES, r"row 1 \(0-based index\), column 'y' .* decimal comma"),
        (b"x,y\n1,2\n1,77,5\n", NAMES, "row 1 .* has 3 fields, but the header has 2"),
        (b"x,y\n1,2\n77,\n", NAMES, "row 1, column 1 .*'y'.* is null"),
        (b"id,x,y\na,1,2\nb,76,2\nTotal,77,4\n\n", NAMES, "row 2 .* totals"),
        (b';x;y\r\n0;1;2\r\n"GRAND TOTAL:";77;4', (), "row 1 .* totals"),
        (b'x,y,id\n1,2,"a"\n3,4,"77\n5,6,c\n', NAMES, "row 1 .* unclosed quote"),
        (b'x,y,id\n1,2,77\n3,4,"\n5,6,c\n', NAMES, "row 1 .* unclosed quote"),
        pytest.param(b'x,y,id\n3,4,"b\n' + b"1,2,a\n" * 1_500_000, NAMES, "unclosed quote", id="distant-quote"),
        (b'x,y,id\n1,2,a\n3,4,"77\n5,6,c\n7,8,"d\n', NAMES, "row 1 .* malformed quoting"),
        (b'x,y,id\n1,2,"77" a\n3,4,b\n', NAMES, "row 0 .* malformed quoting"),
        (b'x,y,id\n1,2,a\n3,4,"77\n5,6,c\n7,8,55"\n', NAMES, "row 1 .* ambiguous quoting: .* column 'id'"),
        (b'x,id,y\n1,",77\n3,",4\n', NAMES, "row 0 .* ambiguous quoting"),
        (b'x,y,"id\n1,77,a"\n3,4,b\n', NAMES, "header has malformed quoting"),
        (b"x,y,id\n1,2,a\n,,77\n", NAMES, "row 1, column 0 .* is null"),
        (b"x,y\n1,2\n \n,,\n3,77a\n", NAMES, r"row 1 \(0-based index\), column 'y'"),
        (b"x;y\n0,5;1\n1.770;2\n", NAMES, "row 1 .*'x'.* decimal comma of the first rows"),
        (b"x,y\n1,true\n2,77\n", NAMES, "row 1 .*'y' is not true or false"),
        (b"1,77\nx,y\n3,4\n", NAMES, "missing from the first line"),
        (b"Cards\n\nx,y\n1,77\n", (), "title lines .* need the job's feature_names"),
        (b"x y\n1 77\n", (), "spaces as delimiters need the job's feature_names"),
        (b"id,x,y\n,,\n \n", NAMES, "0 rows"),
        (b"x,y\n1,77\n,\n", NAMES, "row 1 .* only empty fields"),
        (b"memo,x,y\na,3,4\n,1,77\n,,\n", NAMES, "row 2 .* only empty fields"),
        (b"x\n1\n\n77\n", (), "row 1, column 0 .* is null"),
        pytest.param(b"x,y\n" + b"1,2\n" * 700_000 + b"77a,2\n", NAMES, "row 700000 .*'x'", id="second-block"),
    ],
)
def test_ambiguous_csv_names_the_cause_and_omits_the_value(tmp_path, content, feature_names, message):
    (tmp_path / "a.csv").write_bytes(content)
    with pytest.raises(InvalidInputError, match=message) as error:
        read_rows(tmp_path / "a.csv", feature_names)
    assert "77" not in str(error.value).removeprefix(f"{tmp_path / 'a.csv'}: ")


@pytest.mark.slow
@pytest.mark.parametrize("line_ending", ["\n", "\r\n", "\r"])
@pytest.mark.parametrize("note", ["a", '"a"', '5" disk', '"a\n1,b,2\n\n3,4"'])
def test_csv_rows_do_not_depend_on_block_boundaries(tmp_path, monkeypatch, line_ending, note):
    ids = [note if index > 200 else "a" for index in range(400)]
    lines = ["", "x,y,id", *(f"{index},{-index},{value}" for index, value in enumerate(ids))]
    (tmp_path / "a.csv").write_bytes(line_ending.join(lines).encode())
    for block_bytes in range(40, 70):
        monkeypatch.setattr(csv_records, "BLOCK_BYTES", block_bytes)
        blocks, id_blocks = zip(*open_source(tmp_path / "a.csv", NAMES).read_blocks("id"), strict=True)
        assert np.concatenate(blocks).tolist() == [[index, -index] for index in range(400)]
        assert pa.chunked_array(id_blocks).to_pylist() == [value.strip('"') for value in ids]


ENCLOSED_RECORD_PATTERNS = [
    r",1+,1+[\r\n]",
    r",1+[\r\n][\r\n,]*1+,|[\r\n]1,,1[\r\n]",
    r"[\r\n][\r\n,]*1+,1+,",
]
"""By column index, the memos that contain a record, or the end of one record and the start of another."""


def format_field(text, dialect):
    if dialect == "spark":
        escaped = text.replace("\\", "\\\\").replace('"', '\\"')
        return f'"{escaped}"' if set(text) & set('",\r\n') else text
    return '"' + text.replace('"', '""') + '"' if dialect == "quoted" or set(text) & set('",\r\n') else text


@settings(max_examples=300, deadline=None)
@given(
    st.lists(st.text('a1 ,"\\\n\r', max_size=6), min_size=1, max_size=12),
    st.sampled_from(["minimal", "quoted", "spark", "unescaped"]),
    st.integers(0, 2),
    st.sampled_from([16, 70, 1 << 20]),
)
@example(memos=["", '"', ",\\\r"], dialect="spark", memo_index=1, block_bytes=16)
@example(memos=["", ',"', ",\r"], dialect="spark", memo_index=1, block_bytes=16)
@example(memos=[",1,1\r"], dialect="minimal", memo_index=0, block_bytes=16)
def test_no_writer_loses_rows(tmp_path_factory, memos, dialect, memo_index, block_bytes):
    """Unambiguous RFC 4180 is read exactly. Spark's quoting, and no escaping at all, give all rows or a refusal."""
    if dialect == "unescaped":
        memos = [memo.translate(str.maketrans("", "", ",\r\n")) for memo in memos]
    records = [["x", "y"], *([str(index), "0.5"] for index in range(len(memos)))]
    for record, memo in zip(records, ["memo", *memos], strict=True):
        record.insert(memo_index, memo if dialect == "unescaped" else format_field(memo, dialect))
    path = tmp_path_factory.getbasetemp() / "generated.csv"
    path.write_bytes("".join(",".join(record) + "\n" for record in records).encode())
    with pytest.MonkeyPatch.context() as patch:
        patch.setattr(csv_records, "BLOCK_BYTES", block_bytes)
        try:
            blocks, ids = zip(*open_source(path, NAMES).read_blocks("memo"), strict=True)
        except InvalidInputError as error:
            assert "quoting" in str(error)
            if dialect in ("minimal", "quoted"):
                assert "enclose lines" in str(error)
                assert any(re.search(ENCLOSED_RECORD_PATTERNS[memo_index], memo.replace(" ", "")) for memo in memos)
            return
    assert np.concatenate(blocks).tolist() == [[index, 0.5] for index in range(len(memos))]
    assert dialect in ("spark", "unescaped") or pa.chunked_array(ids).to_pylist() == memos


@settings(max_examples=500, deadline=None)
@given(st.lists(st.sampled_from(['"', '""', ",", "\n", "\r", "a" * 31, '"a,\n"', '"a"']), max_size=20))
def test_bit_masks_accept_only_what_the_regular_expression_accepts(parts):
    lines, splitter = "".join([*parts, "\n"]).encode(), csv_records.RecordSplitter(",")
    if block := splitter._match_common_records(lines):
        assert block.data == splitter._doubled_records.match(lines)[0]


def test_spark_quoting_in_many_blocks(tmp_path):
    lines = [f'{index},1,"TV 55\\""\n' if index % 1000 == 7 else f"{index},1,other\n" for index in range(800_000)]
    (tmp_path / "a.csv").write_text("".join(["x,y,memo\n", *lines]))
    chunks = open_source(tmp_path / "a.csv", NAMES).read_chunks(10**6)
    np.testing.assert_array_equal(next(chunks)[:, 0], np.arange(800_000))


def test_multiline_field_with_the_maximum_feature_count(tmp_path):
    names = [f"f{index}" for index in range(4096)]
    (tmp_path / "a.csv").write_text(",".join(["memo", *names]) + '\n"a\nb"' + ",1" * 4096)
    assert read_rows(tmp_path / "a.csv", names) == [[1] * 4096]


def test_booleans_are_zero_and_one(tmp_path):
    (tmp_path / "a.csv").write_text("x,y\nFalse,TRUE\ntrue,0\n")
    assert read_rows(tmp_path / "a.csv") == [[0, 1], [1, 0]]


@pytest.mark.parametrize(("name", "codec"), [("a.csv.gz", "gzip"), ("a.TSV.BZ2", "bz2"), ("part.zst", "zstd")])
def test_compressed_file_is_read_unless_truncated(tmp_path, name, codec):
    with pa.CompressedOutputStream(str(tmp_path / name), codec) as stream:
        stream.write(b"x,y\n1.5,-2\n1000,0.1\n")
    assert read_rows(tmp_path / name) == EXPECTED_ROWS
    os.truncate(tmp_path / name, (tmp_path / name).stat().st_size - 3)
    with pytest.raises(InvalidInputError, match=r"cannot read the file: .*(?i:truncated)"):
        read_rows(tmp_path / name)


@pytest.mark.parametrize(
    ("encoding", "names", "is_named"),
    [("cp1252", ["Größe"], True), ("cp1252", ["size"], False), ("utf-8", ["Höhe"], False)],
)
def test_refusal_of_missing_columns_names_the_encoding_if_it_may_be_the_cause(tmp_path, encoding, names, is_named):
    (path := tmp_path / "a.csv").write_text("Konto;Größe\r\na;1\r\n", encoding=encoding)
    with pytest.raises(InvalidInputError, match="are missing") as error:
        read_rows(path, names)
    assert ("not UTF-8" in str(error.value)) == is_named


def test_file_of_one_block_is_parsed_without_a_thread(tmp_path):
    (path := tmp_path / "a.csv").write_text("x,y\n1.5,-2\n1000,0.1\n")
    with mock.patch("threading.Thread.start", side_effect=AssertionError):
        assert read_rows(path) == EXPECTED_ROWS
