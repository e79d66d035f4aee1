"""Which job a name refers to, and what the commands say about it."""

import contextlib
import json
from datetime import UTC, date, datetime, timedelta, timezone

import numpy as np
import pytest
from msgspec.structs import replace

from coded_kmeans.api.job_references import NameReference, describe_job, parse_job_reference
from coded_kmeans.api.records import JobRecord
from coded_kmeans.client.job_file import JobSpec
from coded_kmeans.client.result import Result
from coded_kmeans.coordinator.state.job_names import select_current_job, select_job
from coded_kmeans.errors import InvalidInputError, NotFoundError, RefusedError
from tests.cli.support import CommandRunner, write_inputs
from tests.coordinator.support import ROWS, TIMEOUT_SECONDS, start_cluster
from tests.unattended.support import CUTOFF, age_job, expire_cutoff

FIRST_CUTOFF = datetime(2027, 3, 1, 1, tzinfo=UTC).timestamp()
RECORD_FIELDS = {
    "open": {},
    "running": {"state": "running", "row_count": 1, "sealed_at": 0},
    "succeeded": {"state": "succeeded", "row_count": 1, "sealed_at": 0},
    "failed": {"state": "failed", "row_count": 1},
    "empty": {"state": "failed"},
    "cancelled": {"state": "cancelled", "row_count": 1, "sealed_at": 0},
}
ACTIONS = {"extend", "seal", "cancel", "retry", "delete", "withdraw"}


@pytest.fixture(scope="module")
def cluster():
    with start_cluster() as running_cluster:
        yield running_cluster


def create_records(states):
    """Return one job named nightly per day, each created on the date before its cutoff."""
    fields = {"parameters": None, "initial_centers": (), "segment_row_count": 1, "batch_block_limit": 1}
    records = []
    for index, state in enumerate(states.split()):
        cutoff = FIRST_CUTOFF + 86400 * index
        times = {"cutoff": cutoff, "created_at": cutoff - 7 * 3600}
        records.append(JobRecord(job_id=f"{index:016}", name="nightly", **times, **fields, **RECORD_FIELDS[state]))
    return records


def select_index(jobs, text, action=None):
    return jobs.index(select_job(jobs, parse_job_reference(text), action))


def read_stderr(runner, *arguments):
    with runner.start_command(*arguments) as process:
        _, stderr = process.communicate()
    assert process.returncode == 0, stderr
    return stderr


def get_profile_option(cluster, name):
    return "--profile", cluster.directory / f"profiles/{name}.toml"


def test_reference_syntax():
    assert parse_job_reference("0123456789abcdef") is None
    assert parse_job_reference("a.b@2028-02-29") == NameReference("a.b", date(2028, 2, 29))
    invalid_dates = ["", "2027-02-29", "20270301", "2027-3-1", "2027-W09-1", "2027-03-01T01:00:00Z", "2027-03-01\n"]
    for text in [*(f"nightly@{each}" for each in invalid_dates), "@2027-03-01", "0123456789abcdef@2027-03-01"]:
        with pytest.raises(InvalidInputError, match="NAME@YYYY-MM-DD"):
            parse_job_reference(text)


def test_date_is_that_of_the_cutoff_or_else_of_the_creation():
    jobs = create_records("succeeded failed open")
    assert [select_index(jobs, f"nightly@2027-03-0{day}", "delete") for day in (1, 2, 3)] == [0, 1, 2]
    with pytest.raises(NotFoundError, match=r"'nightly@2027-02-28'.*nightly@2027-03-01"):
        select_index(jobs, "nightly@2027-02-28")
    jobs[0] = replace(jobs[0], cutoff=None)
    assert select_index(jobs, "nightly@2027-02-28") == 0


def test_two_jobs_of_one_date_need_an_id_for_a_change():
    jobs = [replace(job, cutoff=FIRST_CUTOFF) for job in create_records("failed open")]
    assert select_index(jobs, "nightly@2027-03-01") == 1
    with pytest.raises(InvalidInputError, match=r"pass the job id$"):
        select_index(jobs, "nightly@2027-03-01", "seal")


@pytest.mark.parametrize(
    ("states", "refused_actions"),
    [
        ("open", set()),
        ("succeeded open", {"delete"}),
        ("empty open", {"delete"}),
        ("failed succeeded open", {"delete"}),
        ("cancelled open", {"delete", "retry"}),
        ("failed open", ACTIONS - {"withdraw"}),
        ("failed succeeded", ACTIONS - {"withdraw"}),
        ("running open", ACTIONS - {"withdraw"}),
        ("running succeeded open", ACTIONS - {"withdraw"}),
        ("open open", ACTIONS),
    ],
)
def test_change_refuses_a_name_that_could_mean_two_jobs(states, refused_actions):
    jobs = create_records(states)
    for action in (None, *ACTIONS):
        assert select_index(jobs, "latest", action) == len(jobs) - 1
        if action in refused_actions:
            with pytest.raises(InvalidInputError, match=f"is ambiguous.*{jobs[-1].job_id}.*{jobs[0].job_id}"):
                select_index(jobs, "nightly", action)
        else:
            assert select_index(jobs, "nightly", action) == len(jobs) - 1


def test_commands_of_a_holder_before_the_next_job_exists(cluster, tmp_path):
    runner, holder, profile = CommandRunner(tmp_path), cluster.clients["a"], get_profile_option(cluster, "a")
    cutoff = CUTOFF.astimezone(timezone(timedelta(hours=-5)))  # Its local date is one day earlier.
    job_id, reference = cluster.finish_job(cluster.create_job(name="early", cutoff=cutoff)), f"early@{CUTOFF:%F}"
    description = f"job {job_id} ({reference}, cutoff {CUTOFF:%F}T00:00:00Z, succeeded)"
    np.save(tmp_path / "old.npy", ROWS["a"])
    np.save(tmp_path / "new.npy", ROWS["a"][1:])

    for options in (["--dry-run"], [], ["--name", "rows"]):
        error = runner.read_error("upload", "early", "new.npy", *options, *profile, exit_status=1)
        assert error == f"error: 'early' names no open job: the newest is {description}"
    for operation in (holder.check_upload, holder.upload):
        with pytest.raises(RefusedError, match="names no open job"):
            operation("early", ROWS["a"][1:])
    for each in (job_id, reference):
        assert sum(holder.check_upload(each, ROWS["a"]).row_counts.values()) == len(ROWS["a"])
    assert "nothing was added" in read_stderr(runner, "upload", "early", "old.npy", "--name", "rows", *profile)

    for command in ("job wait", "uploads", "report", "audit --job", "download --output-directory out"):
        assert read_stderr(runner, *command.split(), "early", *profile).count(f"Using {description}\n") == 1
    summary, status = json.loads((tmp_path / "out/result.json").read_text()), holder.get_status(reference)
    assert (summary["job_name"], summary["job_date"]) == ("early", f"{CUTOFF:%F}")
    for key in ("cutoff", "created_at", "sealed_at", "ended_at"):
        assert summary[key] == getattr(status, key) > 0
    assert holder.download(reference).job == holder.find_job("early")
    assert description in runner.read_error("job", "wait", f"early@{CUTOFF + timedelta(days=1):%F}", *profile)


def test_extensions_keep_the_date_of_a_job(cluster, tmp_path):
    holder, reference = cluster.clients["a"], f"extended@{CUTOFF:%F}"
    job_id = cluster.create_job(name="extended", cutoff=CUTOFF)
    for day_count in (1, 2):
        cluster.admin.extend_job(reference, cutoff := CUTOFF + timedelta(days=day_count))
        with pytest.raises(NotFoundError):
            holder.find_job(f"extended@{cutoff:%F}")
    cluster.finish_job(job_id)
    holder.download(reference).save(tmp_path)
    assert json.loads((tmp_path / "result.json").read_text())["job_date"] == f"{CUTOFF:%F}"
    assert reference in describe_job(Result.load(tmp_path).job) == describe_job(holder.get_status(reference))


def test_seal_after_a_failed_night_leaves_the_next_job_open(cluster, tmp_path):
    runner, profile = CommandRunner(tmp_path), get_profile_option(cluster, "admin")
    options = {"holders": "a", "name": "late", "required_holders": ["a", "b"], "cutoff": CUTOFF}
    expire_cutoff(cluster, failed_id := cluster.create_job(**options))
    next_id = cluster.create_job(**options)
    reference = f"late@{datetime.fromtimestamp(cluster.admin.find_job(failed_id).cutoff, UTC):%F}"

    error = runner.read_error("job", "seal", "late", "--without", "b", *profile)
    assert reference in error and f"late@{CUTOFF:%F}" in error
    for action in ("seal", "cancel", "retry", "delete"):
        with pytest.raises(InvalidInputError, match="is ambiguous"):
            getattr(cluster.admin, f"{action}_job")("late")
        assert "is ambiguous" in runner.read_error("job", action, "late", *profile)
    with pytest.raises(InvalidInputError, match="is ambiguous"):
        cluster.admin.extend_job("late", CUTOFF + timedelta(hours=1))
    assert f"Using job {failed_id}" in read_stderr(runner, "job", "seal", reference, "--without", "b", *profile)
    assert cluster.admin.wait_for_job(reference, timeout_seconds=TIMEOUT_SECONDS).job_id == failed_id
    status = cluster.admin.get_status("late")
    assert (status.job_id, status.state, status.cutoff) == (next_id, "open", CUTOFF.timestamp())


def test_warm_start_from_a_dated_name(cluster):
    source_id, _ = (
        cluster.finish_job(cluster.create_job(1, name="source", cutoff=CUTOFF + timedelta(days))) for days in (0, 1)
    )
    arguments = {"cluster_count": 3, "feature_count": 2, "lower_bounds": 0, "upper_bounds": 255, "precision_bits": 8}
    job = JobSpec.create(**arguments, iteration_count=1, initial_centers_from_job=f"source@{CUTOFF:%F}")
    assert cluster.admin.get_status(cluster.admin.create_job(job)).source_job_id == source_id


def test_creation_and_deletion_name_the_job(cluster, tmp_path):
    runner, profile = CommandRunner(tmp_path), get_profile_option(cluster, "admin")
    write_inputs(tmp_path)
    stderr = read_stderr(runner, "job", "create", "job.toml", "--cutoff-after", 365 * 24, *profile)
    job = cluster.admin.find_job("latest")
    line = f"Using job {job.job_id} (cutoff {datetime.fromtimestamp(job.cutoff, UTC):%FT%TZ}, open)"
    assert line in stderr and line in read_stderr(runner, "job", "delete", job.job_id, *profile)
    assert "delete" in runner.run_command("audit", "--job", job.job_id, *profile)


@pytest.mark.parametrize(
    ("text", "states", "changes", "hours", "is_refused"),
    [
        ("nightly", "succeeded", {}, 11.9, False),
        ("nightly", "succeeded", {}, 12, True),
        ("nightly", "succeeded", {"ended_at": FIRST_CUTOFF + 20 * 3600}, 23.9, False),
        ("nightly", "succeeded", {"ended_at": FIRST_CUTOFF + 20 * 3600}, 24, True),
        ("nightly", "running", {"ended_at": None}, 99, False),
        ("nightly", "succeeded", {"cutoff": None}, 99, False),
        ("nightly", "succeeded succeeded", {"cutoff": None}, 99, True),
        ("nightly@2027-03-01", "succeeded", {}, 99, False),
        ("latest", "succeeded", {}, 99, False),
    ],
)
def test_bare_name_of_a_recurring_job_expires_for_reads(text, states, changes, hours, is_refused):
    *jobs, newest = create_records(states)
    jobs.append(replace(newest, **{"sealed_at": FIRST_CUTOFF, "ended_at": FIRST_CUTOFF + 60, **changes}))
    with pytest.raises(RefusedError, match="names no current job") if is_refused else contextlib.nullcontext():
        assert (
            select_current_job(jobs, parse_job_reference(text), "read", lambda: FIRST_CUTOFF + 3600 * hours) is jobs[-1]
        )


def test_next_evening_gets_no_result_by_a_bare_name(cluster, tmp_path):
    runner, holder, profile = CommandRunner(tmp_path), cluster.clients["a"], get_profile_option(cluster, "a")
    age_job(cluster, job_id := cluster.finish_job(cluster.create_job(name="old", cutoff=CUTOFF)), hours=16)
    for command in ("job wait", "job status --watch", "report", "download --output-directory out"):
        assert "names no current job" in runner.read_error(*command.split(), "old", *profile, exit_status=1)
    for operation in (holder.wait_for_job, holder.download, holder.create_report):
        with pytest.raises(RefusedError, match=job_id):
            operation("old")
    assert holder.get_status("old").job_id == holder.download(f"old@{CUTOFF - timedelta(days=1):%F}").job_id == job_id
