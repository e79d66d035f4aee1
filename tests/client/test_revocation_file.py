"""A client keeps the revocations that it has learned, also if it cannot write beside its key."""

import errno
from pathlib import Path
from unittest import mock

from coded_kmeans.client.connections.revocations import Revocations, get_revocation_path


def load_ids(path, cluster_id="pilot"):
    Revocations(certificates := mock.Mock(), path, cluster_id)
    return set(certificates.add_revocations.call_args.args[0])


def test_revocations_outlast_the_process_if_the_key_directory_is_read_only(monkeypatch, tmp_path):
    def open_read_only(path, mode="r", *arguments, **options):
        if path.parent == tmp_path and mode != "r":  # Permission bits would not apply to root.
            raise OSError(errno.EROFS, "Read-only file system")
        return open_path(path, mode, *arguments, **options)

    open_path, path = Path.open, get_revocation_path(tmp_path / "a.key")
    monkeypatch.setenv("XDG_STATE_HOME", str(tmp_path / "state"))
    Revocations(mock.Mock(), path, "pilot").add_ids(["first"])
    assert not (tmp_path / "state").exists()
    monkeypatch.setattr(Path, "open", open_read_only)
    Revocations(mock.Mock(), path, "pilot").add_ids(["second"])
    assert load_ids(path) == {"first", "second"}
    assert load_ids(get_revocation_path(tmp_path / "b.key")) == set()


def test_revocations_apply_only_to_their_cluster(tmp_path):
    (path := get_revocation_path(tmp_path / "a.key")).write_text("\nof-an-earlier-release")
    assert load_ids(path) == {"of-an-earlier-release"}
    assert load_ids(path, "production") == set()
    for cluster_id in ("production", "pilot"):
        Revocations(mock.Mock(), path, cluster_id).add_ids([f"of-{cluster_id}"])
    assert load_ids(path) == {"of-an-earlier-release", "of-pilot"}
    assert load_ids(path, "production") == {"of-production"}
