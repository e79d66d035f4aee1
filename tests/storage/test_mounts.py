"""Which bind mounts are volumes."""

import pytest

from coded_kmeans.errors import CodedKMeansError
from coded_kmeans.storage.mounts import check_mount_point
from tests.support.mounts import bind_directory


def test_bind_mount_within_one_file_system_is_required(tmp_path):
    with bind_directory(tmp_path / "disk", tmp_path / "a volume") as volume:
        check_mount_point(volume / "data", tmp_path / "state")
    with pytest.raises(CodedKMeansError, match="not mounted"):
        check_mount_point(volume / "data", tmp_path / "state")


def test_directory_that_a_sandbox_binds_onto_itself_is_not_required(tmp_path):
    with bind_directory(tmp_path / "bundle", tmp_path / "bundle") as bundle:
        check_mount_point(bundle / "data", tmp_path / "state")
    check_mount_point(bundle / "data", tmp_path / "state")
