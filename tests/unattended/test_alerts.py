"""deploy/alerts.yml under promtool: every rule on written series, and on what a coordinator exports."""

import asyncio
import json
import re
import time
import urllib.request
from datetime import UTC, datetime, timedelta
from pathlib import Path

import pytest
from prometheus_client.parser import text_string_to_metric_families

from coded_kmeans.api.config import CoordinatorConfig, Profile, load_config
from coded_kmeans.coordinator.main import open_configured_store
from coded_kmeans.coordinator.service import Coordinator
from coded_kmeans.coordinator.state.cluster.suspects import SuspectRecord, format_suspect_key
from coded_kmeans.net.tls import create_ssl_context
from coded_kmeans.service.monitoring_server import serve_monitoring
from tests.cli.support import wait_until
from tests.coordinator.support import COORDINATOR, start_cluster
from tests.support.promtool import run_promtool
from tests.unattended.support import expire_cutoff

RULE_FILE = Path(__file__).parents[2] / "deploy/alerts.yml"
HOUR_MINUTES, DAY_MINUTES = 60, 24 * 60
FIRST, SECOND = 'instance="c0"', 'instance="c1"'
HEALTHY_SERIES = 'coded_kmeans_healthy{instance="w0"}'
CASES = {
    # Series with one value per minute from time 0, and by minute the labels of the alerts that fire then.
    "NoMetrics": ({HEALTHY_SERIES: "_x7 1 stale _x6 1"}, {4: [], 5: [{}], 7: [], 12: [], 13: [{}], 15: []}),
    "ProcessUnhealthy": (
        {
            f'up{{job="coded-kmeans",{FIRST}}}': "1 0x9 1x9",
            'up{job="other"}': "0x20",
            f"coded_kmeans_healthy{{{SECOND}}}": "1 0 0 1x4 0x11",
        },
        {5: [], 6: [{"job": "coded-kmeans", "instance": "c0"}], 12: [], 13: [{"instance": "c1"}]},
    ),
    "NoQuorumMargin": (
        {
            f'coded_kmeans_quorum_margin{{group="0",{FIRST}}}': "1 0 0 -1 1",
            f'coded_kmeans_quorum_margin{{group="1",{FIRST}}}': "-3x4",
            f'coded_kmeans_quorum_margin{{group="1",{SECOND}}}': "1x4",
        },
        {1: [], 2: [{"group": "0"}], 3: [{"group": "0"}], 4: []},
    ),
    "SiteSlow": (
        {
            f'coded_kmeans_site_slow{{site="throttled",{FIRST}}}': "0x4 1 1 1 0 1x10 0x9",
            f'coded_kmeans_site_slow{{site="throttled",{SECOND}}}': "0x30",
            f'coded_kmeans_site_slow{{site="brief",{FIRST}}}': "0x4 1 1 1 0x22",
        },
        {11: [], 14: [{"site": "throttled"}], 20: [{"site": "throttled"}], 23: []},
    ),
    "SiteLinksFailing": (
        {
            f'coded_kmeans_site_failing_links{{site="a",peer_site="b",{FIRST}}}': "_ 4x3 stale",
            f'coded_kmeans_site_failing_links{{site="a",peer_site="b",{SECOND}}}': "_ 3x3 stale",
            f'coded_kmeans_site_failing_links{{site="a",peer_site="c",{FIRST}}}': "_ 1 stale",
        },
        {2: [], 3: [{"site": "a", "peer_site": "b"}], 5: []},
    ),
    "JobPaused": (
        {f'coded_kmeans_job_paused{{job_id="0",{instance}}}': "0 1 0 1x3 0" for instance in (FIRST, SECOND)},
        {1: [], 4: [], 5: [{"job_id": "0"}], 7: []},
    ),
    "JobWillMissWindow": (
        {
            f'coded_kmeans_job_window_end_timestamp_seconds{{job_id="0",{FIRST}}}': "14400x20",
            f'coded_kmeans_job_estimated_finish_timestamp_seconds{{job_id="0",{FIRST}}}': "0 15000 0 15000x6 0",
            f'coded_kmeans_job_estimated_finish_timestamp_seconds{{job_id="0",{SECOND}}}': "15000x20",
        },
        {7: [], 8: [{"job_id": "0"}], 10: []},
    ),
    "JobFailed": (
        {
            f'coded_kmeans_job_failure_timestamp_seconds{{job_id="kept",{FIRST}}}': "_ 60x1500",
            f'coded_kmeans_job_failure_timestamp_seconds{{job_id="kept",{SECOND}}}': "_ 60x1500",
            f'coded_kmeans_job_failure_timestamp_seconds{{job_id="retried",{FIRST}}}': "_ 60 stale",
        },
        {
            0: [],
            1: [{"job_id": "kept"}, {"job_id": "retried"}],
            2: [{"job_id": "kept"}],
            DAY_MINUTES: [{"job_id": "kept"}],
            DAY_MINUTES + 1: [],
        },
    ),
    "TooFewHoldersNearCutoff": (
        {
            f'coded_kmeans_job_cutoff_timestamp_seconds{{job_id="open",{FIRST}}}': "7200x100",
            f'coded_kmeans_job_holders_below_minimum{{job_id="open",{FIRST}}}': "2x69 0x30",
        },
        {60: [], 61: [{"job_id": "open"}], 70: []},
    ),
    "HolderMissingNearCutoff": (
        {
            f'coded_kmeans_job_cutoff_timestamp_seconds{{job_id="extended",{FIRST}}}': "7200x69 14400x120",
            f'coded_kmeans_job_cutoff_timestamp_seconds{{job_id="extended",{SECOND}}}': "7200x69 14400x120",
            f'coded_kmeans_job_cutoff_timestamp_seconds{{job_id="complete",{FIRST}}}': "3000x190",
            f'coded_kmeans_job_missing_holder{{job_id="extended",holder="a",{FIRST}}}': "1x64 stale",
            f'coded_kmeans_job_missing_holder{{job_id="extended",holder="b",{FIRST}}}': "1x190",
            f'coded_kmeans_job_missing_holder{{job_id="extended",holder="b",{SECOND}}}': "1x190",
        },
        {
            60: [],
            61: [{"job_id": "extended", "holder": "a"}, {"job_id": "extended", "holder": "b"}],
            65: [{"job_id": "extended", "holder": "b"}],
            70: [],
            181: [{"job_id": "extended", "holder": "b"}],
        },
    ),
    "NoRecentJob": (
        {
            f"coded_kmeans_last_job_creation_timestamp_seconds{{{FIRST}}}": "0x1439 86400x1559 180000x9",
            f"coded_kmeans_last_job_creation_timestamp_seconds{{{SECOND}}}": "0x3010",
        },
        {26 * HOUR_MINUTES: [], 49 * HOUR_MINUTES + 5: [], 49 * HOUR_MINUTES + 6: [{}], 50 * HOUR_MINUTES: []},
    ),
    "JobExceedsWindow": (
        {f'coded_kmeans_job_window_end_timestamp_seconds{{job_id="0",{FIRST}}}': "120x3 stale"},
        {2: [], 3: [{"job_id": "0"}], 4: []},
    ),
    "CertificateExpiresSoon": (
        {f"coded_kmeans_certificate_expiry_timestamp_seconds{{{FIRST}}}": f"{30 * 86400 + 60}x2 {365 * 86400}"},
        {1: [], 2: [{"instance": "c0"}], 3: []},
    ),
    "ClientCertificateExpiresSoon": (
        {
            f'coded_kmeans_client_certificate_expiry_timestamp_seconds{{client="{client}",{instance}}}': values
            for client, instance, values in [
                ("holder a", FIRST, f"{30 * 86400 + 60}x20"),
                ("holder a", SECOND, f"_x3 {365 * 86400} stale"),
                ("admin admin", SECOND, f"{30 * 86400 + 60}x3 stale"),
            ]
        },
        {
            1: [],
            2: [{"client": "holder a"}, {"client": "admin admin"}],
            3: [{"client": "admin admin"}],
            DAY_MINUTES: [{"client": "admin admin"}],
        },
    ),
    "CaCertificateExpiresSoon": (
        {f"coded_kmeans_ca_certificate_expiry_timestamp_seconds{{{FIRST}}}": f"{90 * 86400 + 60}x2 {365 * 86400}"},
        {1: [], 2: [{}], 3: []},
    ),
    "EtcdMemberDown": (
        {
            f'coded_kmeans_etcd_member_up{{member="stopped:1",{FIRST}}}': "0x6 1",
            f'coded_kmeans_etcd_member_up{{member="running:1",{FIRST}}}': "0x7",
            f'coded_kmeans_etcd_member_up{{member="running:1",{SECOND}}}': "1x7",
        },
        {4: [], 5: [{"member": "stopped:1"}], 7: []},
    ),
    "WorkerExcluded": (
        {f'coded_kmeans_excluded_worker{{worker="3",{instance}}}': "_ 1 stale" for instance in (FIRST, SECOND)},
        {0: [], 1: [{"worker": "3"}], 2: []},
    ),
    "WorkerSuspect": (
        {f'coded_kmeans_suspect_worker{{worker="3",{instance}}}': "_ 1 stale" for instance in (FIRST, SECOND)},
        {0: [], 1: [{"worker": "3"}], 2: []},
    ),
    "InconsistentAnswers": (
        {f'coded_kmeans_inconsistent_attempts_total{{group="0",{FIRST}}}': "0x4 1x69 0x5"},
        {4: [], 5: [{"group": "0", "instance": "c0"}], 66: [], 77: []},
    ),
    "ClockSkew": (
        {
            f'coded_kmeans_clock_skew_seconds{{clock="worker 1",{FIRST}}}': "-11x6 stale",
            f'coded_kmeans_clock_skew_seconds{{clock="worker 1",{SECOND}}}': "-12x6 stale",
            f'coded_kmeans_clock_skew_seconds{{clock="worker 2",{FIRST}}}': "30x2 stale",
        },
        {4: [], 5: [{"clock": "worker 1"}], 7: []},
    ),
}


def format_series(name, labels):
    return name + "{" + ",".join(f"{key}={json.dumps(value)}" for key, value in labels.items()) + "}"


@pytest.fixture
def assert_alerts(tmp_path):
    def compare_alerts(series, alerts_by_minute):
        """No other alert may fire at those minutes."""
        checks = [
            {
                "expr": 'max without (alertstate) (ALERTS{alertstate="firing"})',
                "eval_time": f"{minute}m",
                "exp_samples": [{"labels": format_series("", labels), "value": 1} for labels in alerts],
            }
            for minute, alerts in alerts_by_minute.items()
        ]
        inputs = [{"series": name, "values": values} for name, values in series.items()]
        test = {"interval": "1m", "input_series": inputs, "promql_expr_test": checks}
        (tmp_path / "test.json").write_text(json.dumps({"rule_files": [str(RULE_FILE)], "tests": [test]}))
        run_promtool("test", "rules", tmp_path / "test.json")

    return compare_alerts


def test_rule_file_is_valid_and_every_rule_has_a_case():
    run_promtool("check", "rules", RULE_FILE)
    assert sorted(re.findall(r"- alert: (\w+)", RULE_FILE.read_text())) == sorted(CASES)


@pytest.mark.parametrize("name", CASES)
def test_rule_fires_and_resolves(assert_alerts, name):
    series, labels_by_minute = CASES[name]
    assert_alerts(
        {HEALTHY_SERIES: f"1x{max(labels_by_minute)}", **series},
        {minute: [{"alertname": name, **each} for each in labels] for minute, labels in labels_by_minute.items()},
    )


@pytest.mark.parametrize("job_name", ["coded-kmeans", "consortium"])
def test_stopped_cluster_raises_alerts_under_any_scrape_job_name(assert_alerts, job_name):
    labels = {"job": job_name, "instance": "c0"}
    series = {
        format_series("up", labels): "1 0x1500",
        format_series("coded_kmeans_healthy", labels): "1 stale",
        'up{job="other"}': "0x1500",
    }
    expected = [{"alertname": "ProcessUnhealthy", **labels}, {"alertname": "NoMetrics"}]
    assert_alerts(series, {5: [], 6: expected, 23 * HOUR_MINUTES: expected})


def scrape_skewed_coordinator(cluster, is_complete):
    """Replace the coordinator by one whose clock is a minute fast. Return its samples once `is_complete` holds."""
    config = load_config(cluster.coordinator_config_path, CoordinatorConfig)
    profile = load_config(cluster.directory / "profiles/admin.toml", Profile)
    context = create_ssl_context(profile.ca_certificate, profile.certificate, profile.private_key, server_side=False)
    opener = urllib.request.build_opener(urllib.request.ProxyHandler({}), urllib.request.HTTPSHandler(context=context))
    cluster.kill_processes("workers", 3)
    cluster.kill_processes("coordinators")
    address, samples = cluster.config.worker_addresses[3], []  # The port is free now.

    def read_samples():
        with opener.open(f"https://{address}/metrics") as response:
            families = text_string_to_metric_families(response.read().decode())
        samples[:] = [sample for family in families for sample in family.samples]
        return is_complete({sample.name for sample in samples})

    async def serve_until_complete():
        network = cluster.create_network(COORDINATOR)
        async with open_configured_store(config) as store:
            coordinator = Coordinator(cluster.config, 0, network, store, get_time=lambda: time.time() + 60)
            task = asyncio.create_task(coordinator.serve(config.listen_address))
            try:
                async with serve_monitoring(address, config, network.peer_certificates, coordinator):
                    await asyncio.to_thread(wait_until, read_samples)
                    await asyncio.to_thread(cluster.clients["a"].list_jobs)
                    await asyncio.to_thread(wait_until, read_samples)
            finally:
                task.cancel()
                await asyncio.wait([task])

    asyncio.run(serve_until_complete())
    return samples


@pytest.fixture(scope="module")
def incident():
    """A coordinator's samples with every metric that a rule names, the job ids, and a time after the creations."""
    rule_metrics = set(re.findall(r"coded_kmeans_\w+", RULE_FILE.read_text()))
    rule_metrics.remove("coded_kmeans_etcd_member_up")  # This cluster uses SQLite.
    rule_metrics.remove("coded_kmeans_site_failing_links")  # tests/status has failing links.
    with start_cluster() as cluster:
        cutoff = datetime.now(UTC) + timedelta(hours=2)
        options = {"holders": "a", "required_holders": ["a", "b"], "cutoff": cutoff}
        job_ids = {"open": cluster.create_job(**options), "failed": cluster.create_job(**options)}
        expire_cutoff(cluster, job_ids["failed"])
        job_ids["running"] = cluster.create_job(500, window_hours=3)
        cluster.admin.seal_job(job_ids["running"])
        cluster.wait_for_iteration(job_ids["running"], 1)
        deleted_job = cluster.admin.get_status(cluster.create_job(holders=""))
        cluster.admin.delete_job(deleted_job.job_id)
        suspects = {format_suspect_key(1): SuspectRecord("suspect"), format_suspect_key(2): SuspectRecord("excluded")}
        cluster.kill_processes("coordinators")
        cluster.run_with_catalog(lambda catalog: catalog.write({}, suspects))
        samples = scrape_skewed_coordinator(cluster, rule_metrics.issubset)
    return samples, job_ids, deleted_job.created_at


def test_creation_time_covers_a_deleted_job(incident):
    samples, _, created_at = incident
    assert [each.value for each in samples if "last_job_creation" in each.name] == [created_at]


def test_coordinator_exports_the_expiry_of_each_clients_certificate(incident):
    expiry_times = {each.labels["client"]: each.value for each in incident[0] if "client_certificate" in each.name}
    assert {"admin admin", "holder a"} <= expiry_times.keys() <= {"admin admin", "holder a", "holder b"}
    assert all(each > time.time() + 9 * 365 * 86400 for each in expiry_times.values())


def test_exported_metrics_raise_the_expected_alerts(incident, assert_alerts):
    samples, job_ids, created_at = incident
    series = {
        format_series(name, labels): f"{value - created_at * name.endswith('_timestamp_seconds'):f}x1600"
        for name, labels, value, *_ in samples
        if name.startswith("coded_kmeans_")
    }
    lasting = [
        {"alertname": "ProcessUnhealthy"},
        {"alertname": "NoQuorumMargin", "group": "0"},
        {"alertname": "JobPaused", "job_id": job_ids["running"]},
        {"alertname": "WorkerSuspect", "worker": "1"},
        {"alertname": "WorkerExcluded", "worker": "2"},
        {"alertname": "ClockSkew", "clock": "coordinator 0"},
    ]
    failed = {"alertname": "JobFailed", "job_id": job_ids["failed"]}
    missing = {"alertname": "HolderMissingNearCutoff", "job_id": job_ids["open"], "holder": "b"}
    late = {"alertname": "JobExceedsWindow", "job_id": job_ids["running"]}
    assert_alerts(
        series,
        {
            10: [*lasting, failed],
            70: [*lasting, failed, missing],
            26 * HOUR_MINUTES: [*lasting, missing, late, {"alertname": "NoRecentJob"}],
        },
    )
