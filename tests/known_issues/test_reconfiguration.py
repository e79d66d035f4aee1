"""Open bugs of `cluster reconfigure`."""

import errno
import functools

import pytest

from coded_kmeans.worker.shares import get_reserve_fraction
from tests.simulation.reconfiguration import start_reconfigurable_cluster
from tests.simulation.test_reconfiguration import mock_members


def write_into_reserve(write, name, data):
    if not get_reserve_fraction(name):
        raise OSError(errno.ENOSPC, "No space left on device")
    write(name, data)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="full members keep an earlier audit segment")
def test_cluster_leaves_a_group_with_full_disks():
    with start_reconfigurable_cluster(0, group_size=4, spare_count=4) as cluster, mock_members(range(4, 8)):
        cluster.finish_job(cluster.create_job(), "a")
        cluster.advance_time(10)
        for disk in cluster.disks[:4]:
            disk.write = functools.partial(write_into_reserve, disk.write)
        cluster.start_command(fault_threshold=0, group_size=4)
        cluster.advance_time(60)
        assert cluster.signed.shape_number, cluster.messages
