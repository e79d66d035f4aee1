"""Recoveries of the metadata store that can still go wrong."""

from pathlib import Path

import pytest

from tests.cluster.test_etcd_members import hosts  # noqa: F401


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="only a quorum of the other members can name the store")
def test_member_of_a_replaced_store_does_not_start_on_its_data_while_the_others_are_down(hosts):  # noqa: F811
    hosts.replace_store()
    for index in (0, 3, 4):
        hosts.launchers[index].stop()
    hosts.start_hosts(1)
    [member] = hosts.launchers[1].get_processes()["metadata"]
    assert member.state == "stopped" or any(Path(member.data_directory).glob("replaced-*"))
