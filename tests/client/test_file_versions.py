"""Some FUSE file systems give an unchanged file a new inode number."""

from types import SimpleNamespace

import numpy as np
import pytest

from coded_kmeans.client.sources import source_files


@pytest.mark.parametrize("is_replaced", [False, True])
def test_new_inode_is_a_change_only_with_a_new_change_time(tmp_path, monkeypatch, is_replaced):
    np.save(path := tmp_path / "rows.npy", np.zeros((2, 2)))
    sources, status = source_files.open_sources(path), path.stat()
    changed_status = SimpleNamespace(
        st_size=status.st_size,
        st_mtime_ns=status.st_mtime_ns,
        st_ino=status.st_ino + 1,
        st_ctime_ns=status.st_ctime_ns + is_replaced,
    )
    monkeypatch.setattr(source_files, "read_file_status", lambda _: changed_status)
    assert sources.has_changed_files() == is_replaced
