"""`plan --inventory`."""

import json
import math

import pytest
from typer.testing import CliRunner

from coded_kmeans.cli.main import app
from coded_kmeans.coding.group import GroupParameters
from coded_kmeans.errors import InvalidInputError
from coded_kmeans.planning.timing import Pauses
from tests.support.inventories import create_inventory, write_inventory

JOB_OPTIONS = "--rows", 10**8, "--features", 2, "--clusters", 2, "--privacy-threshold", 2, "--window-hours", 0.5


def run_plan(*arguments):
    return CliRunner().invoke(app, ["plan", *map(str, arguments)], catch_exceptions=False)


def predict_inventory(directory, inventory, *options):
    result = run_plan("--inventory", write_inventory(directory, inventory), "--json", *JOB_OPTIONS, *options)
    return json.loads(result.stdout), result.stderr.splitlines()


def test_sites_without_limits_change_no_prediction(tmp_path):
    prediction, warnings = predict_inventory(tmp_path, create_inventory(10, 2))
    sites = prediction.pop("sites")
    assert (prediction.pop("fault_threshold"), warnings) == (3, [])
    options = "--workers", 20, "--operators", 10, "--fault-threshold", 3, "--json"
    assert prediction == json.loads(run_plan(*JOB_OPTIONS[:-2], *options).stdout)
    assert sum(site["uplink_bytes"] for site in sites) == pytest.approx(prediction["job_bytes"] * 18 / 19)
    assert all(site["outage_job_seconds"] > prediction["paused_job_seconds"] for site in sites)


def test_required_uplink_meets_the_window_exactly(tmp_path):
    inventory = create_inventory(10, 2, round_trip_milliseconds=30)
    first_site = predict_inventory(tmp_path, inventory)[0]["sites"][0]
    for site in inventory["sites"]:
        site["uplink_megabits_per_second"] = first_site["required_megabits_per_second"]
    prediction, warnings = predict_inventory(tmp_path, inventory)
    assert prediction["paused_job_seconds"] == pytest.approx(1800)
    assert ["and a site down" in warning for warning in warnings] == [True] * 10

    required_rate = first_site["outage_required_megabits_per_second"]
    for site in inventory["sites"]:
        site["uplink_megabits_per_second"] = required_rate
    prediction, warnings = predict_inventory(tmp_path, inventory)
    assert (prediction["sites"][0]["outage_job_seconds"], warnings) == (pytest.approx(1800), [])
    assert prediction["job_seconds"] > prediction["sites"][0]["uplink_bytes"] * 8 / 1e6 / required_rate

    inventory["sites"][9]["uplink_megabits_per_second"] = required_rate / 10
    slow_prediction, [warning] = predict_inventory(tmp_path, inventory)
    assert "site 'site-9' needs an uplink of" in warning
    assert 1 < slow_prediction["job_seconds"] / prediction["job_seconds"] < 1 / 0.85
    assert slow_prediction["sites"][9]["outage_job_seconds"] == pytest.approx(1800)
    assert (
        predict_inventory(tmp_path, inventory, "--fault-threshold", 2)[0]["job_seconds"] > 4 * prediction["job_seconds"]
    )

    for site in inventory["sites"]:
        site["uplink_megabits_per_second"] = first_site["masked_required_megabits_per_second"]
    assert first_site["masked_required_megabits_per_second"] < required_rate
    assert predict_inventory(tmp_path, inventory)[0]["sites"][0]["masked_outage_job_seconds"] == pytest.approx(1800)


def test_round_trips_lengthen_each_hop_by_the_one_way_delay(tmp_path):
    prediction, _ = predict_inventory(tmp_path, create_inventory(10, 2, round_trip_milliseconds=80))
    expected, _ = predict_inventory(tmp_path, create_inventory(10, 2), "--hop-milliseconds", 60)
    assert prediction["job_seconds"] == pytest.approx(expected["job_seconds"])


def test_outage_that_stops_the_job_has_no_time(tmp_path):
    inventory = create_inventory(10, 2)
    prediction, [warning] = predict_inventory(tmp_path, inventory, "--fault-threshold", 2)
    assert {site["outage_job_seconds"] for site in prediction["sites"]} == {None} and "jobs stop" in warning
    inventory["hosts"][0]["coordinator"] = True
    table = run_plan("--inventory", write_inventory(tmp_path, inventory), *JOB_OPTIONS).stdout
    assert [line.split()[0] for line in table.splitlines() if "stops" in line] == ["site-0"]


def test_window_that_no_uplink_meets_is_reported(tmp_path):
    prediction, [warning] = predict_inventory(tmp_path, create_inventory(10, 2), "--window-hours", 0.001)
    assert prediction["sites"][0]["required_megabits_per_second"] is None and "no uplink suffices" in warning


def test_window_that_only_stored_masks_meet_names_their_uplink(tmp_path):
    inventory = create_inventory(10, 2)
    site = predict_inventory(tmp_path, inventory)[0]["sites"][0]
    hours = (site["outage_job_seconds"] + site["masked_outage_job_seconds"]) / 2 / 3600
    inventory["sites"][3]["uplink_megabits_per_second"] = 1
    _, [summary, miss] = predict_inventory(tmp_path, inventory, "--window-hours", hours)
    assert "without stored masks; with them" in summary
    assert "site 'site-3' needs an uplink of" in miss and "Mbit/s with stored masks for" in miss


def test_options_that_would_be_ignored_are_refused(tmp_path):
    with pytest.raises(InvalidInputError, match="replaces --workers"):
        predict_inventory(tmp_path, create_inventory(10, 2), "--workers", 24)
    with pytest.raises(InvalidInputError, match="needs --inventory"):
        run_plan(*JOB_OPTIONS)


def test_stalled_group_leaves_the_uplink_to_the_other():
    group = GroupParameters(150, 15, 23, 2)
    assert Pauses(group, 2, 15, (15, 15)).predict_uplink_factor(math.inf) == 1
    assert Pauses(group, 1, 9, (15,)).predict_uplink_factor(math.inf) == math.inf
    stall_probability = math.comb(135, 9) ** 2 / math.comb(270, 18)
    assert Pauses(group, 2, 18, (15, 15)).predict_uplink_factor(math.inf) == pytest.approx(1 / (1 - stall_probability))


@pytest.mark.parametrize(("paused_count", "run_count", "utilization"), [(0, 45, 0.987), (23, 45, 0.903)])
def test_uplink_utilization_matches_the_queueing_model(paused_count, run_count, utilization):
    factor = Pauses(GroupParameters(150, 15, 23, 2), 1, paused_count).predict_uplink_factor(run_count)
    assert 1 / factor == pytest.approx(utilization, abs=0.02)
