"""A file with a new identity is compared by its contents. Some FUSE file systems renumber an unchanged file."""

import asyncio
from types import SimpleNamespace

import numpy as np
import pytest

from coded_kmeans import CodedKMeansError, InvalidInputError
from coded_kmeans.client.sources import file_listing
from coded_kmeans.client.sources.formats import FileOpener
from coded_kmeans.client.sources.scanned_rows import ScannedRows
from coded_kmeans.client.sources.source_files import check_files_are_unchanged, open_sources
from tests.support.inputs import create_parameters


@pytest.fixture
def path(tmp_path):
    np.save(tmp_path / "rows.npy", np.zeros((2, 2)))
    return tmp_path / "rows.npy"


def replace_file(monkeypatch, path, value):
    """Only the inode number changes."""
    status = path.stat()
    fields = {name: getattr(status, name) for name in ("st_size", "st_dev", "st_mtime_ns", "st_ctime_ns")}
    np.save(path, np.full((2, 2), value))
    monkeypatch.setattr(file_listing, "read_file_status", lambda _: SimpleNamespace(st_ino=status.st_ino + 1, **fields))


def test_single_pass_notices_only_other_contents(path, monkeypatch):
    sources = open_sources(path, is_single_pass=True)
    path.touch()
    check_files_are_unchanged(sources)
    sources = open_sources(path, is_single_pass=True)
    replace_file(monkeypatch, path, 1.0)
    with pytest.raises(CodedKMeansError, match="changed while they were being read"):
        check_files_are_unchanged(sources)
    np.save(path, np.zeros((2, 2)))
    check_files_are_unchanged(sources)


def test_upload_compares_the_rows_of_a_new_inode(path, monkeypatch):
    rows = asyncio.run(ScannedRows.scan_sources(open_sources(path), create_parameters()))
    replace_file(monkeypatch, path, 1.0)
    with pytest.raises(InvalidInputError, match="rows changed"):
        rows.check_files()
    np.save(path, np.zeros((2, 2)))
    rows.check_files()
    assert not rows.sources.find_new_identities()


def test_part_that_is_renamed_after_the_listing_is_no_input_error(path, monkeypatch):
    def open_renamed_file(opener, path):
        path.rename(path.with_stem("renamed"))
        return open_file(opener, path)

    open_file = FileOpener.open_file
    monkeypatch.setattr(FileOpener, "open_file", open_renamed_file)
    with pytest.raises(CodedKMeansError) as raised:
        open_sources(path.parent, is_single_pass=True)
    assert raised.type is CodedKMeansError


def test_single_pass_notices_a_rewrite_that_keeps_the_file_status(path, monkeypatch):
    sources, status = open_sources(path, is_single_pass=True), path.stat()
    np.save(path, np.ones((2, 2)))
    monkeypatch.setattr(file_listing, "read_file_status", lambda _: status)
    with pytest.raises(CodedKMeansError, match="changed while they were being read"):
        check_files_are_unchanged(sources)
