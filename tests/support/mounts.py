"""Small real file systems."""

import contextlib
import subprocess

import pytest


@contextlib.contextmanager
def mount_tmpfs(directory, mebibytes=16, inode_count=100_000):
    """Skip the test without the permission to mount."""
    directory.mkdir(exist_ok=True)
    command = ["mount", "-t", "tmpfs", "-o", f"size={mebibytes}m,nr_inodes={inode_count}", "tmpfs", directory]
    if subprocess.run(command, capture_output=True).returncode:
        pytest.skip("mounting a tmpfs needs root")
    try:
        yield directory
    finally:
        subprocess.run(["umount", "--lazy", directory], check=True)
