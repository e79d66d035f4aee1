"""The estimate of a job's finish on written histories of 20 iterations."""

import json
from pathlib import Path

import pytest
from msgspec.structs import replace

from coded_kmeans.coordinator.state.catalog import TaskKey, TaskResult
from coded_kmeans.coordinator.status.forecast import Forecast, PassCost

ITERATION_COUNT, BATCH_COUNT, CONCURRENT_COUNT = 20, 40, 4
SECONDS = {(True, False): 100, (False, False): 86, (True, True): 46, (False, True): 40}
COSTS = {kind: PassCost(seconds) for kind, seconds in SECONDS.items()}
START_SECONDS, UPDATE_SECONDS = 600, 5


def create_results(get_slowdown=lambda index: 1, masked_pass_count=0, start_time=START_SECONDS):
    results, now = [], start_time
    for index in range(ITERATION_COUNT + 1):
        uses_masks = index < masked_pass_count
        seconds = get_slowdown(index) * SECONDS[index < ITERATION_COUNT, uses_masks] * CONCURRENT_COUNT / BATCH_COUNT
        for number in range(BATCH_COUNT):
            key = TaskKey("job", index, "assign", number)
            results.append(TaskResult(key, "", 0, 1, now, now + seconds, uses_masks))
            now += seconds * (number % CONCURRENT_COUNT == CONCURRENT_COUNT - 1)
        now = max(now, 0)
        if index < ITERATION_COUNT:
            results.append(TaskResult(TaskKey("job", index, "update", 0), "", 0, 0, now, now := now + UPDATE_SECONDS))
    return results


def measure_errors(results, first_pass_index, restart_time=0, costs=COSTS):
    """Return the errors over the remaining time, from the end of pass `first_pass_index` until the last two passes."""
    forecast, end_time, errors = Forecast(BATCH_COUNT, ITERATION_COUNT, 0, costs), results[-1].finished_at, []
    for now in range(restart_time, int(end_time), 3):
        finished = [each for each in results if each.finished_at <= now]
        pass_count = sum(each.row_count for each in finished) // BATCH_COUNT
        forecast.record_results(each for each in finished if each.key.pass_index >= pass_count - 1)
        masked_pass_count = sum(each.used_masks for each in results if each.finished_at > now) / BATCH_COUNT
        seconds = forecast.predict_remaining_seconds(now, masked_pass_count)
        if first_pass_index < pass_count < ITERATION_COUNT:
            errors.append(abs(seconds / (end_time - now) - 1))
    assert errors
    return errors


@pytest.mark.parametrize("masked_pass_count", [0, 7, ITERATION_COUNT + 1])
def test_estimate_omits_the_start_and_foresees_the_end_of_the_masks(masked_pass_count):
    assert max(measure_errors(create_results(masked_pass_count=masked_pass_count), 0)) < 0.11


@pytest.mark.parametrize("uplink_factor", [0.9, 2.0], ids=["full uplinks", "faster than declared"])
def test_estimate_follows_the_bytes_if_the_uplinks_are_the_limit(uplink_factor):
    costs = {kind: PassCost(seconds + 100, uplink_factor * seconds) for kind, seconds in SECONDS.items()}
    assert max(measure_errors(create_results(masked_pass_count=7), 0, costs=costs)) < 0.11


def replay_eight_sites(site_returns=True):
    """Return the index of the running pass, whether a site is absent, and the error, every second of that job.

    Unless `site_returns`, the iterations from 6 on repeat the durations of 3 to 5, which ran without the site.
    """
    record = json.loads((Path(__file__).parents[2] / "benchmarks/results/150-machines-sites.json").read_text())
    if not site_returns:
        phases, record["site_returned_seconds_after_seal"] = record["phases"][2:-1], 10**6
        for index in range(12, len(phases)):
            phases[index]["seconds"] = phases[index - 6]["seconds"]
    results, now = [], record["phases"][1]["seconds"]
    for phase in record["phases"][2:-1]:
        name, index = phase["name"].split()
        key, is_pass = TaskKey("job", int(index), "assign" if name == "Pass" else "update", 0), name == "Pass"
        results.append(
            TaskResult(key, "", 0, is_pass, now, now := now + phase["seconds"], phase["masked_row_count"] > 0)
        )
    costs = {
        (True, False): PassCost(664e6, 24.9),
        (False, False): PassCost(561e6, 21.8),
        (True, True): PassCost(477e6, 6.4),
        (False, True): PassCost(391e6, 4.7),
    }
    forecast, rows, repair_seconds = Forecast(1, ITERATION_COUNT, 0, costs), [], 44
    absence = range(record["site_lost_seconds_after_seal"], record["site_returned_seconds_after_seal"] + repair_seconds)
    for time in range(int(results[1].finished_at) + 1, int(results[-4].finished_at)):
        forecast.record_absent_sites(time, int(time in absence))
        forecast.record_results(finished := [each for each in results if each.finished_at <= time])
        masked_pass_count = sum(each.used_masks for each in results[len(finished) :])
        error = forecast.predict_remaining_seconds(time, masked_pass_count) / (now - time) - 1
        rows.append((len(finished) // 2, time in absence, error))
    return rows


def test_estimate_of_a_recorded_job_is_within_15_percent_while_no_site_is_absent():
    rows = [(index, error) for index, is_absent, error in replay_eight_sites() if not is_absent]
    assert {index for index, _ in rows} == {1, *range(6, 19)}
    assert max(abs(error) for _, error in rows) < 0.15


def test_estimate_of_a_recorded_job_is_within_15_percent_from_the_pass_after_a_site_is_lost():
    """Passes 1 and 2 use the last masks, and the site is lost during pass 1."""
    assert max(abs(error) for index, _, error in replay_eight_sites(site_returns=False) if index > 1) < 0.15


def test_estimate_omits_the_prologue_of_the_first_batches():
    results = create_results()
    for index, result in enumerate(results[:CONCURRENT_COUNT]):
        results[index] = replace(result, started_at=result.started_at - 40, prologue_seconds=40)
    assert max(measure_errors(results, 0)) < 0.11


def test_estimate_ignores_one_outage():
    assert max(measure_errors(create_results(lambda index: 10 if index == 5 else 1), 5)) < 0.02


def test_estimate_follows_a_lasting_slowdown_within_two_passes():
    assert max(measure_errors(create_results(lambda index: 3 if index >= 5 else 1), 6)) < 0.02


def test_estimate_ignores_a_first_pass_before_the_seal():
    results = create_results(lambda index: 1 if index else 30, start_time=-3000)
    assert max(measure_errors(results, 1)) < 0.02


def test_restarted_coordinator_estimates_at_once():
    assert max(measure_errors(create_results(), 0, restart_time=1500)) < 0.02


def test_first_estimate_needs_more_than_the_first_concurrent_batches():
    forecast, results = Forecast(BATCH_COUNT, ITERATION_COUNT, 0, COSTS), create_results()
    forecast.record_results(results[:CONCURRENT_COUNT])
    assert forecast.predict_remaining_seconds(START_SECONDS + 10, 0) is None
    forecast.record_results(results[: 2 * CONCURRENT_COUNT])
    assert forecast.predict_remaining_seconds(START_SECONDS + 20, 0) == pytest.approx(20 * 100 + 86 - 20)


def test_estimated_finish_moves_with_a_pause():
    forecast, results = Forecast(BATCH_COUNT, ITERATION_COUNT, 0, COSTS), create_results()[:100]
    forecast.record_results(results)
    first, second = (forecast.predict_remaining_seconds(results[-1].finished_at + each, 0) for each in (1000, 9000))
    assert first == pytest.approx(second)


def test_pause_in_the_first_update_is_not_extrapolated():
    forecast = Forecast(BATCH_COUNT, ITERATION_COUNT, 0, COSTS)
    forecast.record_results(create_results()[:BATCH_COUNT])
    assert forecast.predict_remaining_seconds(1e6, 0) < 3 * ITERATION_COUNT * 100
