"""`plan` against recorded measurements, against a local run, and on jobs that a cluster would refuse."""

import json
from pathlib import Path

import pytest
from typer.testing import CliRunner

from coded_kmeans.cli.main import app

REPORT_PATH = Path(__file__).parents[2] / "benchmarks" / "results" / "150-machines.json"
LARGE_GROUP = "--workers 150 --privacy-threshold 15 --fault-threshold 15"


def predict(arguments):
    result = CliRunner().invoke(app, ["plan", "--json", *arguments.split()], catch_exceptions=False)
    return json.loads(result.stdout)


def assert_predictions(prediction, measurements, tolerance=0.2):
    for key, values in measurements.items():
        for value in values:
            assert prediction[key] == pytest.approx(value, rel=tolerance), key


def test_plan_matches_the_upload_and_updates_of_a_run_that_it_was_not_fitted_to():
    """The run is of release 0.1.0, without slices. Its update had 313 hops, so the times per hop are compared."""
    report = json.loads(REPORT_PATH.read_text())
    network = "--worker-megabytes-per-second 193 --hop-milliseconds 17.5"
    prediction = predict(f"--rows 42000000 --iterations 5 {LARGE_GROUP} {network}")
    update_seconds = [seconds * prediction["update_hop_count"] / 313 for seconds in report["update_seconds"]]
    assert_predictions(prediction, {"upload_seconds": [14.8], "update_seconds": update_seconds})


@pytest.fixture(scope="module")
def full_size_run():
    """Return the measurements of 600 million rows on 300 machines, and today's prediction for that job."""
    report = json.loads(REPORT_PATH.with_name("300-machines-slices.json").read_text())
    return report, predict(f"{report['plan_arguments']} --engines 0")


def test_plan_bounds_the_peak_memory_of_the_full_size_run(full_size_run):
    report, prediction = full_size_run
    measured_bytes = report["peak_worker_mib"]["maximum"] * 2**20
    assert measured_bytes <= prediction["paused_peak_worker_bytes"] <= 1.2 * measured_bytes


def test_plan_matches_the_disk_usage_of_the_full_size_run(full_size_run):
    """The run stored masks for one of its three passes, and had none left in the last."""
    report, prediction = full_size_run
    share_mib, mask_mib = prediction["worker_disk_bytes"] / 2**20, prediction["mask_worker_bytes"] / 3 / 2**20
    assert share_mib == pytest.approx(report["phases"]["pass 2"]["maximum_disk_mib"], rel=0.05)
    for measured_mib in report["peak_disk_mib"].values():
        assert share_mib + mask_mib == pytest.approx(measured_mib, rel=0.05)


def test_plan_matches_the_traffic_of_the_full_size_run(full_size_run):
    report, prediction = full_size_run
    for key, phase in (
        ("preparation_bytes_per_row_pass", "prepare"),
        ("masked_bytes_per_row_pass", "pass 0"),
        ("full_pass_bytes_per_row", "pass 1"),
    ):
        assert prediction[key] == pytest.approx(1000 * report["phases"][phase]["kilobytes_per_row"], rel=0.1), key


def test_reseeding_is_shorter_than_seeding_and_its_sample_is_bounded():
    small, large = (predict(f"--rows {count} --privacy-threshold 3") for count in (10**6, 10**8))
    assert 0 < large["reseeding_seconds"] < large["seeding_seconds"] / 5
    assert large["reseeding_seconds"] == pytest.approx(small["reseeding_seconds"], rel=0.02)


def test_a_larger_memory_budget_is_used_and_shortens_the_job():
    budgets = 5120, 12288
    small, large = (predict(f"--rows 300000000 {LARGE_GROUP} --worker-memory {budget}") for budget in budgets)
    for prediction, budget in zip((small, large), budgets, strict=True):
        assert 0.6 * budget < prediction["peak_worker_bytes"] / 2**20 < 1.05 * budget
    assert large["job_seconds"] < small["job_seconds"] and large["masked_job_seconds"] < small["masked_job_seconds"]


def test_plan_matches_a_local_run(runner):
    arguments = "--rows 40000 --holders 2 --features 4 --clusters 8 --workers 6 --privacy-threshold 1"
    arguments += " --fault-threshold 0 --worker-memory 8"
    prediction, report = predict(arguments), runner.read_json("benchmark", *arguments.split())
    masked_report = runner.read_json("benchmark", *arguments.split(), "--stored-masks")
    assert masked_report["verified"] and masked_report["mask_coverage"] == 1
    measurements = {key: [masked_report[key]] for key in ("preparation_bytes_per_row_pass", "mask_worker_bytes")}
    assert_predictions(
        prediction, measurements | {"masked_bytes_per_row_pass": [masked_report["bytes_per_row_pass"]]}, 0.1
    )
    assert 2 * prediction["batches_per_group"] == report["batch_count"] > 2
    assert_predictions(prediction, {"bytes_per_row_pass": [report["bytes_per_row_pass"]]}, tolerance=0.1)


def test_machine_options_scale_time_but_not_traffic():
    job = f"--rows 100000000 {LARGE_GROUP}"
    options = "--worker-megabytes-per-second {} --hop-milliseconds {} --worker-core-seconds-per-gigabyte {}"
    options += " --network-core-seconds-per-gigabyte {} --loop-seconds-per-gigabyte {} --loop-microseconds-per-frame {}"
    machines = (200, 10, 4, 3, 4, 100), (100, 20, 8, 6, 8, 200)
    fast, slow = (predict(f"{job} {options.format(*values)}") for values in machines)
    for key, value in fast.items():
        if not key.startswith("ten_gigabit"):
            assert slow[key] == (pytest.approx(value * 2) if key.endswith("_seconds") else value), key


def test_masks_meet_the_traffic_targets_and_follow_the_disk_budget():
    night = f"--rows 300000000 --iterations 20 {LARGE_GROUP}"
    full, half, compact = (predict(f"{night} {options}") for options in ("", "--mask-storage 40", "--compact-masks"))
    assert full["masked_bytes_per_row_pass"] < 18_000 and full["mask_coverage"] == 1
    assert full["masked_bytes_per_row_pass"] + full["preparation_bytes_per_row_pass"] < 42_000
    assert 39 * 2**30 < half["mask_worker_bytes"] <= 40 * 2**30 and 0.4 < half["mask_coverage"] < 0.5
    assert full["masked_job_seconds"] < compact["masked_job_seconds"] < half["masked_job_seconds"] < full["job_seconds"]
    assert compact["mask_worker_bytes"] < full["mask_worker_bytes"] / 3


def test_ten_gigabit_links_leave_the_event_loop_or_the_cpu_as_the_limit():
    night = f"--rows 300000000 --iterations 20 {LARGE_GROUP} --hop-milliseconds 2"
    assert predict(f"{night} --engines 0")["ten_gigabit_bottleneck"] == "event_loop"
    night += " --engines 0 --loop-seconds-per-gigabyte 1 --loop-microseconds-per-frame 20"
    two, four = (predict(f"{night} --worker-cores {count}") for count in (2, 4))
    explicit = predict(f"{night} --worker-megabytes-per-second 1175 --network-core-seconds-per-gigabyte 1")
    assert (four["bottleneck"], two["bottleneck"], two["ten_gigabit_bottleneck"]) == ("link", "cpu", "cpu")
    assert explicit["paused_job_seconds"] == pytest.approx(four["ten_gigabit_paused_job_seconds"])
    assert four["paused_job_seconds"] / 3 < explicit["paused_job_seconds"] < four["paused_job_seconds"] / 1.5
    assert two["ten_gigabit_paused_job_seconds"] > 1.5 * four["ten_gigabit_paused_job_seconds"]


def test_engines_follow_the_cores_and_the_budget_and_divide_the_time_of_the_event_loop():
    night = f"--rows 300000000 --iterations 20 {LARGE_GROUP} --hop-milliseconds 2 --worker-cores 16"
    single, small, large = (
        predict(f"{night} {options}") for options in ("--engines 0", "--worker-memory 5120", "--worker-memory 20480")
    )
    assert [each["engine_count"] for each in (single, small, large)] == [0, 4, 16]
    assert large["batches_per_group"] % 16 == 0 and large["peak_worker_bytes"] <= 20480 * 2**20
    key = "ten_gigabit_paused_job_seconds"
    assert large[key] < small[key] < single[key] / 2


def test_traffic_within_an_operator_is_not_counted():
    separate, three = (
        predict(f"--workers 8 --privacy-threshold 3 --fault-threshold 0 {option}") for option in ("", "--operators 3")
    )
    worker_bytes = separate["job_bytes"] + separate["validation_bytes"]
    assert separate["inter_operator_bytes"] == separate["upload_bytes"] + worker_bytes
    # Operators with 3, 3 and 2 workers have 7 of the 28 pairs to themselves.
    assert three["inter_operator_bytes"] == pytest.approx(three["upload_bytes"] + worker_bytes * 21 / 28, abs=1)


def test_table_shows_units(runner):
    lines = runner.run_command("plan", "--rows", 600_000_000, "--iterations", 20, *LARGE_GROUP.split()).splitlines()
    last_words = {line.split()[0]: line.split()[-1] for line in lines}
    assert (last_words["job_seconds"], last_words["job_bytes"], last_words["group_size"]) == ("h", "TiB", "150")


@pytest.mark.parametrize(
    ("arguments", "expected"),
    [
        (("--workers", 5), "use at least 10 workers"),
        (("--precision-bits", 30), "precision_bits <="),
        (("--rows", 10**14), "cluster sums would overflow"),
        (("--clusters", 10**9), "cluster_count must be between 1 and 1024"),
        (("--features", 10**12), "--features must be at most 4096"),
        (("--mask-storage", "nan"), "--mask-storage"),
        (("--holders", 5000), "--holders must be at most 4096"),
        (("--worker-megabytes-per-second", 0), "--worker-megabytes-per-second"),
        (("--hop-milliseconds", "inf"), "--hop-milliseconds"),
        (("--worker-cores", "nan"), "--worker-cores"),
        (("--loop-microseconds-per-frame", "nan"), "--loop-microseconds-per-frame"),
        (("--paused-workers", 4), "at most 3 paused workers"),
        (("--operators", 7), "at least 8 operators"),
        (("--rows", 10**12, "--worker-memory", 1), "batches, and the limit is 50000"),
        (("--rows", 2 * 10**6, "--clusters", 64, "--worker-memory", 1), "batches, and the limit is 50000"),
        (
            ("--rows", 4 * 10**5, "--holders", 1, "--clusters", 64, "--worker-memory", 1),
            "one upload to this job is limited",
        ),
    ],
)
def test_plan_refuses_an_invalid_job(runner, arguments, expected):
    assert expected in runner.read_error("plan", *arguments)
