"""Small real file systems."""

import contextlib
import subprocess

import pytest


@contextlib.contextmanager
def _mount_volume(directory, *arguments):
    """Skip the test without the permission to mount."""
    directory.mkdir(exist_ok=True)
    if subprocess.run(["mount", *arguments, directory], capture_output=True).returncode:
        pytest.skip("mounting a volume needs root")
    try:
        yield directory
    finally:
        subprocess.run(["umount", "--lazy", directory], check=True)


def mount_tmpfs(directory, mebibytes=16, inode_count=100_000):
    return _mount_volume(directory, "-t", "tmpfs", "-o", f"size={mebibytes}m,nr_inodes={inode_count}", "tmpfs")


def bind_directory(source, directory):
    source.mkdir(exist_ok=True)
    return _mount_volume(directory, "--bind", source)
