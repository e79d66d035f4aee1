"""Export manifests and stated record counts: their forms, where they are found, and what they refuse."""

import gzip
import hashlib
import itertools
import json
import shutil
from pathlib import Path
from types import SimpleNamespace

import numpy as np
import pandas as pd
import pyarrow as pa
import pyarrow.parquet as pq
import pytest

from coded_kmeans import CsvFiles, InvalidInputError, fit_initial_centers
from coded_kmeans.client.sources import manifests
from coded_kmeans.client.sources.record_counts import require_record_count
from coded_kmeans.client.sources.source_files import attach_record_count, open_sources
from tests.client.test_csv_summaries import ROWS, SUMMARIES, WIDE_ROWS, count_rows, format_rows
from tests.client.test_exports import compress_pzstd_frame
from tests.support.inputs import NAMES, read_rows, write_manifest

CONTENT = "x,y\n1,2\n30,7\n"
CONTENT_SHA256 = hashlib.sha256(CONTENT.encode()).hexdigest()
CORRELATED_ROWS = (WIDE_ROWS[:600, :1] * WIDE_ROWS[-600:] ** 0.2).round(2)
DRIFTING_ROWS = (100 + np.random.default_rng(0).normal(0, 2, (600, 5)).cumsum(axis=0)).round(2)
SPARSE_ROWS = WIDE_ROWS[:300] * (np.random.default_rng(0).random((300, 5)) < 0.3)
ACCOUNT_ROWS = np.column_stack([WIDE_ROWS[:600, 0], np.repeat(WIDE_ROWS[:120, 1:], 5, axis=0)])


@pytest.fixture(autouse=True)
def enter_directory(tmp_path, monkeypatch):
    monkeypatch.chdir(tmp_path)


def write_file(name, content=CONTENT):
    (path := Path(name)).parent.mkdir(parents=True, exist_ok=True)
    path.write_text(content)
    return path


@pytest.fixture
def parts():
    """Three partitions of `lake`, with two records each."""
    return [write_file(f"lake/day={day}/part.csv") for day in range(3)]


def list_entries(parts, **fields):
    return [{"path": str(path.relative_to("lake")), **fields} for path in parts]


def count_records(data, record_count=None):
    return len(read_rows(attach_record_count(data, record_count)))


def read_ids(data):
    return [
        each for source in open_sources(data, NAMES) for _, ids in source.read_blocks("id") for each in ids.tolist()
    ]


@pytest.mark.parametrize(
    "content",
    [
        pytest.param(b'{"record_count" : 3}\n', id="PostgreSQL"),
        pytest.param(b"        3\n\n", id="bare count"),
        pytest.param(b'[{"record_count":3}]   \r\n', id="array of one row"),
        pytest.param(b'{"RECORD_COUNT":3}', id="upper case"),
        pytest.param(b'{"record_count":"3","sha256":null}', id="number as text"),
        pytest.param(pd.Series({"record_count": 3.0}).to_json().encode(), id="float"),
        pytest.param('{\r\n  "record_count": 3\r\n}'.encode("utf-8-sig"), id="BOM"),
        pytest.param("3\r\n".encode("utf-16"), id="UTF-16"),
    ],
)
def test_manifest_is_read_as_tools_write_it(content):
    Path("a.csv.manifest.json").write_bytes(content)
    assert count_records(write_file("a.csv", CONTENT + "5,5\n")) == 3
    with pytest.raises(InvalidInputError, match=r"a\.csv: found 2 records, but .*a\.csv\.manifest\.json declares 3"):
        count_records(write_file("a.csv"))


@pytest.mark.parametrize("name", ["lake/_export.manifest.json", "lake.manifest.json"])
def test_manifest_may_be_an_output_directory_of_spark(parts, name):
    for file_name, content in {"part-0.json": "", "part-1.json": '{"record_count":6}\n', "_SUCCESS": ""}.items():
        write_file(f"{name}/{file_name}", content)
    assert count_records("lake") == 6
    write_file(f"{name}/part-0.json", "6")
    with pytest.raises(InvalidInputError, match="2 non-empty parts"):
        count_records("lake")


@pytest.mark.parametrize(
    "content",
    [
        "",
        '{"record_count": 2',
        " count\n-------\n     2\n(1 row)\n",
        "2,000",
        "{}",
        "null",
        "true",
        "-2",
        "2.5",
        "NaN",
        "[2, 2]",
        pytest.param("[" * 100_000, id="nested"),
        '{"record_count": 1, "Record_Count": 2}',
        '{"record_count": 2, "sha_256": "0"}',
        '{"record_count": 2, "sha256": "0"}',
        '{"record_count": 2, "delimiter": "tab"}',
        '{"record_count": 2, "files": [{"path": "../a.csv"}]}',
        '{"record_count": 2, "files": [{"path": "a.csv"}, {"path": "./a.csv"}]}',
        '{"record_count": 2, "files": [{"path": "a.csv", "record_count": 1}]}',
    ],
)
def test_invalid_manifest_is_refused(content):
    write_file("a.csv.manifest.json", content)
    with pytest.raises(InvalidInputError, match=r"a\.csv\.manifest\.json: invalid export manifest"):
        open_sources(write_file("a.csv"))


def test_oversized_or_dangling_manifest_is_refused(monkeypatch):
    monkeypatch.setattr(manifests, "MAXIMUM_MANIFEST_BYTES", 10)
    write_manifest(path := write_file("a.csv"), 2).rename("target")
    Path("a.csv.manifest.json").symlink_to("target")
    with pytest.raises(InvalidInputError, match="larger than 10 bytes"):
        open_sources(path)
    Path("target").unlink()
    with pytest.raises(InvalidInputError, match="cannot read the file"):
        open_sources(path)


@pytest.mark.parametrize("pattern", ["lake", "lake/*", "lake/day=*", "lake/*/*.csv", "lake/day=0/../day=*", "link"])
@pytest.mark.parametrize("manifest_name", ["lake/_export.manifest.json", "lake.manifest.json"])
def test_missing_or_stale_partition_is_refused_however_the_export_is_named(parts, pattern, manifest_name):
    write_file(manifest_name, "6")
    Path("link").symlink_to("lake")
    assert count_records(sorted(Path().glob(pattern))) == 6
    write_file("lake/day=3/part.csv")
    with pytest.raises(InvalidInputError, match=r"found 8 records, but .* declares 6"):
        count_records(sorted(Path().glob(pattern)))
    for day in (1, 2, 3):
        shutil.rmtree(f"lake/day={day}")
    with pytest.raises(InvalidInputError, match=r"found 2 records, but .* declares 6"):
        count_records(sorted(Path().glob(pattern)))


def test_subset_needs_a_count_of_its_own(parts):
    write_manifest(Path("lake"), 6)
    with pytest.raises(InvalidInputError, match=r"declares 6.* subset .*--record-count"):
        count_records("lake/day=1")
    assert count_records("lake/day=1", 2) == 2
    with pytest.raises(InvalidInputError, match=r"found 6 records, but --record-count .* declares 2"):
        count_records("lake", 2)
    for path in parts:
        write_manifest(path.parent, 2)
    assert count_records("lake/day=1") == 2
    shutil.rmtree("lake/day=2")
    for data, record_count in ((["lake/day=0", "lake/day=1"], None), ("lake", 4)):
        with pytest.raises(InvalidInputError, match=r"found 4 records, but .* declares 6"):
            count_records(data, record_count)


def test_listed_files_are_compared_one_by_one(parts):
    write_manifest(Path("lake"), 6, files=list_entries(parts, record_count=2))
    assert count_records(parts[1:]) == 4
    write_file(parts[0], CONTENT + "5,5\n"), write_file(parts[1], "x,y\n1,2\n")
    with pytest.raises(InvalidInputError, match=r"day=0/part\.csv: found 3 records, but .* declares 2"):
        count_records("lake")
    with pytest.raises(InvalidInputError, match=r"stale\.csv: found 2 records, but .* does not list it"):
        count_records(write_file("lake/day=2/stale.csv").parent)
    parts[0].unlink()
    with pytest.raises(InvalidInputError, match=r"day=0/part\.csv is missing"):
        count_records(parts[2])


def test_windows_paths_and_hashes_are_accepted(parts):
    entries = [{"Path": f".\\day={day}\\part.csv", "SHA256": CONTENT_SHA256.upper()} for day in range(3)]
    write_manifest(Path("lake"), 6, files=entries)
    assert count_records("lake") == 6


@pytest.mark.parametrize("content", ["x,y\n1,2\n30,", "x,y\n1,2\n30,8\n"])
@pytest.mark.parametrize("is_listed", [False, True])
def test_hash_refuses_other_contents_with_the_same_count(parts, content, is_listed):
    if is_listed:
        write_manifest(Path("lake"), 6, files=list_entries(parts, sha256=CONTENT_SHA256))
    else:
        write_manifest(parts[1], 2, sha256=CONTENT_SHA256)
    assert count_records("lake") == 6
    write_file(parts[1], content)
    (source,) = open_sources(attach_record_count(parts[1], 2), NAMES, nullable_indexes={1})
    with pytest.raises(InvalidInputError, match=f"its SHA-256 is .* declares {CONTENT_SHA256}"):
        list(source.read_chunks(10))


@pytest.mark.parametrize("pattern", ["lake", "lake/*/*"])
def test_manifest_whose_file_is_missing_is_refused(parts, pattern):
    for path in parts:
        write_manifest(path, 2)
    assert count_records(sorted(Path().glob(pattern))) == 6
    parts[1].unlink()
    with pytest.raises(InvalidInputError, match=r"day=1/part\.csv is missing, but .* declares 2"):
        open_sources(sorted(Path().glob(pattern)))


def test_refusal_of_a_misnamed_directory_manifest_has_the_expected_name(parts):
    write_manifest("lake/export", 6)
    with pytest.raises(InvalidInputError, match=r"lake/export is missing, .* is named _export\.manifest\.json"):
        open_sources("lake")


def test_linked_partition_belongs_to_its_export(parts):
    Path("lake/day=1").rename("volume")
    Path("lake/day=1").symlink_to("../volume")
    write_manifest(Path("lake"), 6)
    assert count_records(parts) == count_records("lake") == 6


def test_manifest_of_another_tool_is_ignored(parts):
    write_file("lake/_manifest.json", json.dumps({"record_count": 1, "entries": []}))
    assert count_records("lake") == 6


def test_truncated_parquet_part_is_refused_before_any_row_is_read(tmp_path):
    pq.write_table(pa.table({"x": [1, 2], "y": [3, 5]}), "000000_0")
    Path("000001_0").touch()
    write_manifest(tmp_path, 4)
    with pytest.raises(InvalidInputError, match=r"found 2 records, but .* declares 4"):
        open_sources(tmp_path)


def test_hidden_part_is_named_in_place_of_the_count(tmp_path):
    for name in ("a.parquet", "_b.parquet"):
        pq.write_table(pa.table({"x": [1], "y": [3]}), name)
    with pytest.raises(InvalidInputError, match=r"hidden name _b\.parquet"):
        count_records(tmp_path, 2)


def test_compressed_file_that_is_truncated_between_frames_is_refused():
    (path := Path("a.csv.zst")).write_bytes(compress_pzstd_frame(b"x,y\n1,2\n"))
    write_manifest(path, 2)
    with pytest.raises(InvalidInputError, match="found 1 records"):
        read_rows(path)


def test_every_pass_is_compared_with_the_count():
    np.save(path := Path("a.npy"), ROWS)
    (source,) = open_sources(attach_record_count(path, 60))
    np.save(path, ROWS[1:])
    for _ in range(2):
        with pytest.raises(InvalidInputError, match="found 59 records"):
            list(source.read_chunks(100))


@pytest.mark.parametrize(
    "data",
    [ROWS, pa.table(list(ROWS.T), NAMES), SimpleNamespace(name="rows", read_chunks=lambda _: iter([ROWS]))],
    ids=["array", "table", "RowSource"],
)
def test_data_in_memory_is_compared_with_the_count(data):
    assert len(fit_initial_centers(data, cluster_count=1, record_count=np.int64(60))) == 1
    with pytest.raises(InvalidInputError, match=r"found 60 records, but --record-count .* declares 61"):
        fit_initial_centers(data, cluster_count=1, record_count=61)


@pytest.mark.parametrize("record_count", [True, -1, 60.0, "60"])
def test_record_count_must_be_a_non_negative_integer(record_count):
    with pytest.raises(InvalidInputError, match="non-negative integer"):
        fit_initial_centers(ROWS, cluster_count=1, record_count=record_count)


@pytest.mark.parametrize(
    ("rows", "start", "end", "function"),
    [
        pytest.param(ROWS[:, :1], 0, 60, np.mean, id="mean of a single feature"),
        pytest.param(ROWS, 0, 30, lambda rows, axis: [rows[:, 0].sum(), 12.5], id="one sum"),
        pytest.param(ROWS, 0, 60, lambda rows, axis: np.average(rows, 0, np.arange(60)), id="weighted means"),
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
    write_manifest(tmp_path, len(rows))
    content = format_rows(np.insert(rows, end, function(rows[start:end], axis=0), axis=0), "T{}")
    with pytest.raises(InvalidInputError, match=f"found {len(rows) + 1} records, but .* declares {len(rows)}"):
        count_rows(tmp_path, [content], ",".join(["id", *"vwxyz"[: rows.shape[1]]]))


@pytest.mark.parametrize(
    ("header", "content", "record_count"),
    [
        pytest.param("id,x,y", SUMMARIES["subtotals"][0][0], 63, id="sums"),
        pytest.param("id,x,y", format_rows(ROWS) + format_rows(ROWS.mean(axis=0) + 0.3, "TOTAL"), 61, id="merchant"),
        pytest.param("merchant,x", "ALDI,3\nLIDL,0\nREWE,9\nALDI,1\nShell 24,4\n", 5, id="row count"),
        pytest.param("id,address,x", 'T1,"Via Roma, 12\nMilano, IT",5\n', 1, id="address"),
        pytest.param("0,1", "4,7\n0,1\n2,9\n", 3, id="numeric header"),
    ],
)
def test_count_ends_a_false_refusal(tmp_path, header, content, record_count):
    with pytest.raises(InvalidInputError):
        count_rows(tmp_path, [content], header)
    write_manifest(tmp_path, record_count)
    assert count_rows(tmp_path, [content], header) == record_count


def test_manifest_of_one_file_changes_nothing_for_another():
    write_manifest(counted := write_file("a.csv", "x;y\n1.500;2\n"), 1, decimal_separator="comma")
    assert read_rows([counted, write_file("b.csv", "x,y\n1.500,0.5\n0.25,3\n")]) == [[1500, 2], [1.5, 0.5], [0.25, 3]]
    with pytest.raises(InvalidInputError, match="sum of other rows"):
        read_rows([counted, write_file("b.csv", "id,x,y\n" + SUMMARIES["subtotals"][0][0])])
    with pytest.raises(InvalidInputError, match=r"decimal_separator is 'comma' in .* and 'point' in the option"):
        read_rows(CsvFiles(counted, decimal_separator="point"))


def test_count_decides_whether_final_empty_records_are_rows(caplog):
    paths = [write_file(name, CONTENT + ",\n") for name in ("a.csv", "b.csv")]
    assert count_records(paths, 4) == 4 and not caplog.text
    with pytest.raises(InvalidInputError, match=r"found 4 records, but .* declares 6"):
        count_records(paths, 6)


def test_stated_delimiter_splits_an_ambiguous_header():
    with pytest.raises(InvalidInputError, match="delimiter is ambiguous"):
        read_rows(path := write_file("a.csv", "amount, EUR;count\n1;2\n"), ())
    write_manifest(path, 1, delimiter=";")
    assert read_rows(path, ()) == [[1, 2]]


@pytest.mark.parametrize(
    ("quoting", "delimiter", "fields", "expected_ids"),
    [
        ("none", "\t", ['"Smith, J"', '"5" disk"'], ['"Smith, J"', '"5" disk"']),
        ("none", ",", ['"big', '55"', '"a"'], ['"big', '55"', '"a"']),
        ("doubled", ",", ['"a\\"""', '"C:\\"'], ['a\\"', "C:\\"]),
        ("backslash", ",", ['"5\\" disk"', '"a,\nb"'], ['5" disk', "a,\nb"]),
        ("doubled", ",", ['"5\\" disk"'], None),
        ("doubled", "\t", ['"5" disk"'], None),
        ("backslash", ",", ['"5"" disk"'], None),
    ],
)
def test_stated_quoting_is_the_only_reading(quoting, delimiter, fields, expected_ids):
    lines = [["id", "x", "y"], *([field, str(3**index), "2"] for index, field in enumerate(fields))]
    path = write_file("a.csv", "".join(f"{delimiter.join(line)}\n" for line in lines))
    if expected_ids:
        assert read_ids(CsvFiles(path, quoting=quoting)) == expected_ids
    write_manifest(path, len(fields), quoting=quoting)
    if expected_ids:
        assert read_ids(path) == expected_ids
    else:
        with pytest.raises(InvalidInputError, match="malformed quoting"):
            read_ids(path)


@pytest.mark.parametrize("names", [["a.csv"], ["a.csv.gz"], ["000000_0"], ["."], ["a.npy", "b.npy"]])
def test_count_is_required_unless_one_file_stores_it(tmp_path, names):
    write_file("000000_0")
    require_record_count([Path("a.parquet")])
    with pytest.raises(InvalidInputError, match=r"needs the record count.*manifest\.json"):
        require_record_count(list(map(Path, names)))
    write_manifest(tmp_path, 2)
    require_record_count(list(map(Path, names)))


def test_separate_manifests_do_not_count_for_several_paths(parts):
    manifest_paths = [write_manifest(path, 2) for path in parts]
    require_record_count([parts[0], manifest_paths[0]])
    with pytest.raises(InvalidInputError, match="one directory"):
        require_record_count(parts)


@pytest.mark.parametrize("target", ["lake/day=0", "lake/day=0/part.csv"])
def test_manifest_above_the_target_of_a_link_is_checked(parts, target):
    (link := Path("latest")).symlink_to(target)
    write_manifest(Path("lake"), 3)
    with pytest.raises(InvalidInputError, match=r"found 2 records, but .*lake/_export\.manifest\.json declares 3"):
        count_records(link)
    require_record_count([link])
    assert count_records(link, 2) == 2
    write_manifest(Path("lake"), 6, files=list_entries(parts, record_count=2, sha256=CONTENT_SHA256))
    assert count_records(link) == 2
    parts[0].write_text(CONTENT.replace("7", "8"))
    with pytest.raises(InvalidInputError, match="its SHA-256 is"):
        count_records(link)


def test_directory_of_links_into_other_exports_may_have_its_own_count(parts):
    write_manifest(Path("lake"), 6)
    write_file("selection/other.csv")
    Path("selection/day=0").symlink_to("../lake/day=0")
    write_manifest(Path("selection"), 4)
    assert count_records("selection") == 4


def test_file_and_its_manifest_may_both_be_links():
    write_manifest(write_file("2027-03-02.csv"), 2, files=[{"path": "2027-03-02.csv", "sha256": CONTENT_SHA256}])
    for suffix in (".csv", ".csv.manifest.json"):
        Path(f"latest{suffix}").symlink_to(f"2027-03-02{suffix}")
    assert count_records("latest.csv") == 2


@pytest.mark.parametrize(
    ("export_name", "manifest_name"),
    [
        ("accounts.csv.gz", "accounts.csv.manifest.json"),
        ("accounts.csv", "accounts.csv.gz.manifest.json"),
        ("accounts.csv", "accounts.manifest.json"),
        ("accounts.csv", "accounts.parquet.manifest.json"),
        ("accounts.csv", "ACCOUNTS.CSV.MANIFEST.JSON"),
        ("accounts.csv", "accounts.csv.manifest.json.txt"),
        ("accounts.csv", "accounts_manifest.json"),
        ("accounts.csv", "accounts.csv.manifest"),
        ("Malm\u00f6.csv", "Malmo\u0308.csv.manifest.json"),
        ("accounts/part.csv", "Accounts.manifest.json"),
        ("accounts.csv/part.csv", "accounts.manifest.json"),
        ("accounts/part.csv", "accounts/_EXPORT.MANIFEST.JSON"),
        ("accounts/part.csv", "accounts/_manifest.json"),
    ],
)
def test_manifest_under_a_variant_of_its_name_is_checked(export_name, manifest_name):
    path = write_file(export_name)
    if path.suffix == ".gz":
        path.write_bytes(gzip.compress(CONTENT.encode()))
    for data in {path, Path(path.parts[0])}:
        write_file(manifest_name, '{"record_count": 3}')
        with pytest.raises(InvalidInputError, match=f"found 2 records, but .*{manifest_name} declares 3"):
            read_rows(data)
        write_file(manifest_name, '{"record_count": 2}')
        require_record_count([data])
        assert len(read_rows(data)) == 2


def test_compressed_manifest_is_refused():
    Path("accounts.csv.manifest.json.gz").write_bytes(gzip.compress(b'{"record_count": 3}'))
    with pytest.raises(InvalidInputError, match=r"accounts\.csv\.manifest\.json\.gz: invalid export manifest"):
        read_rows(write_file("accounts.csv"))


def test_manifest_of_another_export_or_tool_does_not_apply():
    write_manifest(write_file("accounts.tsv"), 3)
    write_file("accounts_manifest.json", '{"entries": []}')
    assert len(read_rows(write_file("accounts.csv"))) == 2
    write_file("loans.manifest.json", "3")
    write_manifest(path := write_file("loans.csv"), 2)
    assert len(read_rows(path)) == 2


@pytest.mark.parametrize("root", ["lake", "link"])
def test_manifest_of_one_path_is_no_count_of_an_empty_second_path(root):
    write_manifest(write_file("lake/data/business/part.csv").parent, 2)
    Path("lake/data/retail").mkdir()
    Path("link").mkdir()
    Path("link/data").symlink_to("../lake/data")
    write_manifest(Path("lake"), 6)
    assert count_records(f"{root}/data/business") == 2
    with pytest.raises(InvalidInputError, match=r"found 2 records, but .* declares 6"):
        count_records([f"{root}/data/business", f"{root}/data/retail"])


@pytest.mark.parametrize("path", ["links", "links/accounts"])
@pytest.mark.parametrize("partition_count", [1, 2])
def test_manifests_of_partitions_are_no_count_of_the_link_above_them(path, partition_count):
    for day in range(partition_count):
        write_manifest(write_file(f"lake/data/day={day}/part.csv").parent, 2)
    write_manifest(Path("lake"), 6)
    Path("links").mkdir()
    Path("links/accounts").symlink_to("../lake/data")
    with pytest.raises(InvalidInputError, match=rf"found {2 * partition_count} records, but .* declares 6"):
        count_records(path)
    assert count_records("links/accounts/day=0") == 2
    write_manifest(Path("lake/data"), 2 * partition_count)
    assert count_records(path) == 2 * partition_count


@pytest.mark.parametrize("files", [{"path": "part.csv"}, "part.csv", ["part.csv"]])
def test_files_may_be_one_entry_or_bare_paths(files):
    write_file("lake/_export.manifest.json", json.dumps({"record_count": 2, "files": files}))
    path = write_file("lake/part.csv")
    assert count_records("lake") == 2
    path.rename("lake/other.csv")
    with pytest.raises(InvalidInputError, match=r"part\.csv is missing"):
        count_records("lake")


@pytest.mark.parametrize(("name", "listed_name"), list(itertools.permutations(["Malm\u00f6", "Malmo\u0308"])))
def test_path_may_be_listed_in_another_unicode_form(name, listed_name):
    files = [{"path": f"{each}/part.csv", "record_count": 2} for each in (listed_name, "Lund")]
    write_file("lake/_export.manifest.json", json.dumps({"record_count": 4, "files": files}))
    paths = [write_file(f"lake/{each}/part.csv") for each in (name, "Lund")]
    assert [count_records(each) for each in ("lake", *paths)] == [4, 2, 2]


@pytest.mark.parametrize("names", [["Malmo\u0308", "net amount"], ["MALM\u00d6", "net\u00a0amount"]])
def test_column_may_be_named_in_another_unicode_form(names):
    for data in (write_file("a.csv", f"title\n{';'.join(names)}\n1;2\n"), pa.table([[1], [2]], names)):
        assert next(open_sources(data, ["Malm\u00f6", "net amount"])[0].read_chunks(1)).tolist() == [[1, 2]]


@pytest.mark.parametrize("field", ['"files": ["accounts.csv"]', f'"sha256": "{"0" * 64}"'])
def test_refusal_names_a_compression_that_may_have_followed_the_manifest(field):
    (path := Path("accounts.csv.gz")).write_bytes(gzip.compress(CONTENT.encode()))
    write_file("accounts.csv.manifest.json", f'{{"record_count": 2, {field}}}')
    with pytest.raises(InvalidInputError, match="must describe the compressed file"):
        read_rows(path)
