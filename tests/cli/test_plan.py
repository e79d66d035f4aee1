"""`plan` against recorded measurements, against a local run, and on jobs that a cluster would refuse."""

import json
from pathlib import Path

import pytest
from typer.testing import CliRunner

from coded_kmeans.cli.main import app
from coded_kmeans.coding import group
from coded_kmeans.planning import sizing

REPORT_PATH = Path(__file__).parents[2] / "benchmarks" / "results" / "150-machines.json"
RECORDED_ROW_COUNT, RECORDED_BYTES_PER_ROW = 42_000_000, 40_100
RECORDED_CPU = "--worker-core-seconds-per-gigabyte 7.1"
RECORDED_NETWORK = f"--worker-megabytes-per-second 193 --hop-milliseconds 17.5 {RECORDED_CPU}"
LARGE_GROUP = "--workers 150 --privacy-threshold 15 --fault-threshold 15"


def predict(arguments):
    result = CliRunner().invoke(app, ["plan", "--json", *arguments.split()], catch_exceptions=False)
    return json.loads(result.stdout)


def assert_predictions(prediction, measurements, tolerance=0.2):
    for key, values in measurements.items():
        for value in values:
            assert prediction[key] == pytest.approx(value, rel=tolerance), key


@pytest.fixture
def recorded_settings(monkeypatch):
    """The runs of release 0.1.0 had two batches in flight and no surplus answers."""
    monkeypatch.setattr(sizing, "BATCH_BUDGET_FRACTION", 0.45)
    monkeypatch.setattr(sizing, "BATCHES_IN_FLIGHT", 2)
    monkeypatch.setattr(group, "SURPLUS_COUNT", 0)


def test_plan_matches_150_machines(recorded_settings):
    report = json.loads(REPORT_PATH.read_text())
    # This budget gives the recorded 6 batches. The run rounded the batch count of its 5632 MiB up to an even number.
    options = f"--iterations 5 {LARGE_GROUP} {RECORDED_NETWORK} --worker-memory 4608"
    same_rows = predict(f"--rows {RECORDED_ROW_COUNT} {options}")
    assert_predictions(same_rows, {"upload_seconds": [14.8]})
    # The recorded protocol sent more per row. Times and memory are compared for a job with the same traffic per pass.
    row_count = round(RECORDED_ROW_COUNT * RECORDED_BYTES_PER_ROW / same_rows["full_pass_bytes_per_row"])
    prediction = predict(f"--rows {row_count} {options}")
    assert prediction["batches_per_group"] == 6
    measurements = {
        "pass_seconds": [report["pass_seconds"][1]],
        "paused_pass_seconds": report["pass_seconds"][2:5],
        "last_pass_seconds": [report["pass_seconds"][5]],
        "update_seconds": report["update_seconds"],
        "paused_job_seconds": [report["seal_to_end_seconds"]],
        "bytes_per_row_pass": [report["bytes_per_row_pass"] * RECORDED_ROW_COUNT / row_count],
        "peak_worker_bytes": [1.6 * 2**30, 1.9 * 2**30],
        "paused_peak_worker_bytes": [report["peak_worker_bytes"]],
    }
    assert_predictions(prediction, measurements)


def test_plan_matches_150_machines_under_pauses():
    report = json.loads(REPORT_PATH.with_name("150-machines-pauses.json").read_text())
    rate, passes = report["plain_tcp_received_megabytes_per_second"]["percentile_10"], report["passes"]
    network = f"--worker-megabytes-per-second {rate} --hop-milliseconds {report['hop_milliseconds']}"
    job = f"--rows {report['row_count']} --holders {report['holder_count']} {LARGE_GROUP} {network} {RECORDED_CPU}"
    prediction = predict(job)
    assert prediction["batches_per_group"] == len(passes[0]["batch_seconds"])
    measurements = {
        "pass_seconds": [passes[0]["seconds"]],
        "paused_pass_seconds": [passes[1]["seconds"]],
        "full_pass_bytes_per_row": [report["payload_bytes_per_row_pass_with_sums"]],
    }
    assert_predictions(prediction, measurements, tolerance=0.1)
    assert_predictions(predict(f"{job} --paused-workers 15"), {"paused_pass_seconds": [passes[3]["seconds"]]}, 0.1)
    assert_predictions(prediction, {"paused_pass_seconds": [passes[2]["seconds"]]})  # The model has no pause length.
    upload_seconds = prediction["upload_seconds"] + prediction["validation_seconds"]
    assert upload_seconds == pytest.approx(report["upload_and_validation_seconds"], rel=0.1)
    assert prediction["paused_peak_worker_bytes"] > report["peak_worker_mebibytes"]["maximum"] * 2**20


def test_plan_matches_50_machines(recorded_settings):
    network = "--worker-megabytes-per-second 294 --hop-milliseconds 10.4"  # Measured on 50 other machines of that kind.
    job = "--rows 3260000 --workers 50 --privacy-threshold 5 --fault-threshold 5 --worker-memory 2600"
    prediction = predict(f"{job} {network} {RECORDED_CPU}")
    assert (prediction["batches_per_group"], prediction["batch_row_count"]) == (2, 1_630_000)
    assert_predictions(prediction, {"pass_seconds": [12.7], "peak_worker_bytes": [2**30]})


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
    options += " --network-core-seconds-per-gigabyte {}"
    fast, slow = (predict(f"{job} {options.format(*values)}") for values in ((200, 10, 4, 3), (100, 20, 8, 6)))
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


def test_ten_gigabit_links_leave_the_cpu_as_the_limit():
    night = f"--rows 300000000 --iterations 20 {LARGE_GROUP} --hop-milliseconds 2"
    two, four = (predict(f"{night} --worker-cores {count}") for count in (2, 4))
    explicit = predict(f"{night} --worker-megabytes-per-second 1175 --network-core-seconds-per-gigabyte 1")
    assert (four["bottleneck"], two["bottleneck"], two["ten_gigabit_bottleneck"]) == ("link", "cpu", "cpu")
    assert explicit["paused_job_seconds"] == pytest.approx(four["ten_gigabit_paused_job_seconds"])
    assert four["paused_job_seconds"] / 3 < explicit["paused_job_seconds"] < four["paused_job_seconds"] / 1.5
    assert two["ten_gigabit_paused_job_seconds"] > 1.5 * four["ten_gigabit_paused_job_seconds"]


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
        (("--paused-workers", 4), "at most 3 paused workers"),
        (("--operators", 7), "at least 8 operators"),
        (("--rows", 10**12, "--worker-memory", 1), "batches per pass"),
    ],
)
def test_plan_refuses_an_invalid_job(runner, arguments, expected):
    assert expected in runner.read_error("plan", *arguments)
