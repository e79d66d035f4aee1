"""`cluster status` while the kernel's connections between two sites are open, and deliver nothing."""

import json

from tests.cli.support import wait_until
from tests.sites.cluster import ADMIN_OPTIONS, start_site_cluster
from tests.sites.network import SiteSpec
from tests.sites.test_real_networks import INIT_OPTIONS, create_host, list_problems


def test_partition_uses_the_margin_and_check_needs_only_the_documented_ports(tmp_path):
    sites = dict.fromkeys(range(1, 6), SiteSpec())
    hosts = {(index, 1): create_host((index, 1), workers=int(index > 1), coordinator=index == 1) for index in sites}
    with start_site_cluster(tmp_path, sites, hosts, *INIT_OPTIONS, "--fault-threshold", 1) as cluster:

        def read_status():
            return json.loads(cluster.run_client("cluster", "status", *ADMIN_OPTIONS, "--json").stdout)

        assert cluster.wait_until_ready()["quorum_margins"] == [1]
        cluster.network.partition_sites([4], [5])
        wait_until(lambda: read_status()["quorum_margins"] == [0])
        for index in (4, 5):
            assert ":7403" in cluster.network.run_command(index, 1, "ss", "-Htn", "dst", f"10.99.{9 - index}.1").stdout
        counts = {site["name"]: site["failing_link_counts"] for site in read_status()["sites"]}
        assert counts == {"site-2": {}, "site-3": {}, "site-4": {"site-5": 1}, "site-5": {"site-4": 1}}

        cluster.network.isolate_site(5)  # A coordinator connects to no worker.
        assert list_problems(cluster.run_on_bundle((1, 1), "check", "--json")) == []
