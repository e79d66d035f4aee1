"""Jobs and `cluster check` on networks with address translation, without IPv4, and without one site."""

import json
import sys

from tests.sites.cluster import ADMIN_OPTIONS, start_site_cluster
from tests.sites.network import (
    SiteSpec,
    format_ipv6_address,
    format_ipv6_name,
    format_private_address,
    format_public_address,
)

INIT_OPTIONS = "--privacy-threshold", 1, "--worker-memory", 256
FETCH_HEALTH = """
import ssl, sys, urllib.request
context = ssl.create_default_context(cafile="cluster/ca.crt")
context.load_cert_chain("cluster/profiles/monitoring/monitor.crt", "cluster/profiles/monitoring/monitor.key")
print(urllib.request.urlopen(sys.argv[1], context=context).status)
"""


def create_host(host, format_address=format_public_address, **keys):
    return {"address": format_address(*host), "operator": f"operator-{host}", "site": f"site-{host[0]}", **keys}


def list_problems(result):
    problems = [each for each in json.loads(result.stdout) if each["problem"]]
    assert result.returncode == bool(problems)
    return problems


def test_job_behind_nat_and_check_of_broken_links(tmp_path):
    sites = {1: SiteSpec(2, 4, nat="static"), 2: SiteSpec(1, 4, nat="source"), 3: SiteSpec(1, 4, nat="source")}
    hosts = {
        (1, 1): create_host((1, 1), private_address=format_private_address(1, 1), etcd=True),
        (1, 2): create_host((1, 2), private_address=format_private_address(1, 2), coordinator=True),
        (2, 1): create_host((2, 1), etcd=True),
        (3, 1): create_host((3, 1), etcd=True),
    }
    with start_site_cluster(tmp_path, sites, hosts, *INIT_OPTIONS, "--fault-threshold", 1) as cluster:
        cluster.wait_until_ready()
        assert cluster.run_job()["verified"]
        for host in ((1, 2), (2, 1)):
            assert list_problems(cluster.run_on_bundle(host, "check", "--json")) == []
        assert cluster.run_on_bundle((1, 1), "up", "--detach").returncode == 0

        profile_path = tmp_path / "cluster/profiles/admin.toml"
        profile_path.write_text(profile_path.read_text() + 'site = "Site-1"\n')
        result = cluster.run_on_host((1, 1), "cluster", "check", *ADMIN_OPTIONS, "--json")
        assert list_problems(result) == []

        cluster.network.partition_sites([1], [2])
        cluster.network.drop_large_packets(3, 1400)
        problems = list_problems(cluster.run_on_bundle((1, 2), "check", "--json"))
        assert {each["subject"]: each["site"] for each in problems if "firewalls" in each["problem"]} == {
            "worker 2 at 10.99.2.1:7403": "site-2",
            "etcd member 1 at 10.99.2.1:7400": "site-2",
        }
        assert "worker 3 at 10.99.3.1:7403" in [each["subject"] for each in problems if "MTU" in each["problem"]]
        assert "site-1" not in [each["site"] for each in problems]


def test_job_without_ipv4_survives_a_site_and_a_pause_with_the_chosen_threshold(tmp_path):
    sites = dict.fromkeys(range(1, 8), SiteSpec(1, 4))
    hosts = {
        (index, 1): create_host((index, 1), format_ipv6_name if index % 2 else format_ipv6_address) for index in sites
    }
    hosts[3, 1]["monitoring_port"] = 7500
    inventory = {"sites": [{"name": f"site-{index}"} for index in sites]}
    with start_site_cluster(tmp_path, sites, hosts, *INIT_OPTIONS, inventory=inventory) as cluster:
        assert cluster.wait_until_ready()["fault_threshold"] == 2
        result = cluster.network.run_command(1, 1, sys.executable, "-c", FETCH_HEALTH, "https://h1.s3.test:7501/health")
        assert result.stdout == "200\n", result.stderr
        findings = json.loads(cluster.run_on_bundle((2, 1), "check", "--json").stdout)
        assert [each for each in findings if each["problem"] and each["subject"] != "etcd members"] == []
        cluster.network.isolate_site(1)
        with cluster.pause_workers([7]):
            assert cluster.run_job()["verified"]
