"""The audit log on real processes: its content, its readers, its durability and its limits."""

import asyncio
import json
import time
from datetime import UTC, datetime, timedelta
from unittest import mock

import msgspec
import pytest

from coded_kmeans import Client
from coded_kmeans.api.audit import AuditEntry, AuditPage, ListAuditEntries
from coded_kmeans.api.requests import LocateResult, ResultLocation
from coded_kmeans.coordinator.audit import log, stored_entries
from coded_kmeans.coordinator.state import audit
from coded_kmeans.coordinator.state.catalog import AUDIT_PREFIX, PENDING_AUDIT_PREFIX, Catalog, encode_records
from coded_kmeans.coordinator.state.cluster.suspects import SuspectRecord, format_suspect_key
from coded_kmeans.errors import InvalidInputError, NotFoundError, PermissionDeniedError, RefusedError, UnavailableError
from coded_kmeans.metadata.sqlite import SqliteStore
from tests.cli.support import CommandRunner, wait_until
from tests.coordinator.support import ADMIN, COORDINATOR, HOLDER_A, ROWS, TIMEOUT_SECONDS, start_cluster
from tests.coordinator.test_recovery import MetadataLoss
from tests.coordinator.test_validation import add_defect, stage_upload
from tests.unattended.support import CUTOFF, expire_cutoff


@pytest.fixture(scope="module")
def cluster():
    with start_cluster() as running_cluster:
        yield running_cluster


def summarize_entries(client, **options):
    return [
        (f"{each.role} {each.identity}", each.action, each.details) for each in client.list_audit_entries(**options)
    ]


def create_settled_entry(*arguments, **details):
    [(key, entry)] = audit.create_entry_at(*arguments, **details).items()
    return {key.replace(PENDING_AUDIT_PREFIX, AUDIT_PREFIX): entry}


def test_every_action_on_a_job_has_one_entry_that_outlasts_the_job(cluster, tmp_path):
    admin, holder_a, holder_b, started_at = cluster.admin, cluster.clients["a"], cluster.clients["b"], time.time()
    job_id = cluster.create_job(name="nightly", required_holders=["a", "b"], cutoff=CUTOFF)
    holder_a.upload(job_id, ROWS["a"], name="rows")
    holder_b.withdraw_upload(job_id, "rows")
    admin.extend_job(job_id, CUTOFF + timedelta(hours=1))
    with pytest.raises(RefusedError):
        admin.seal_job(job_id)
    expire_cutoff(cluster, job_id)
    reason = admin.get_status(job_id).reason
    admin.seal_job(job_id, without=["b"])
    admin.wait_for_job(job_id, timeout_seconds=TIMEOUT_SECONDS)
    with pytest.raises(PermissionDeniedError):
        holder_b.download(job_id)
    cluster.send_request(HOLDER_A, COORDINATOR, LocateResult(job_id, 1), ResultLocation)
    assert admin.list_audit_entries(job_id="nightly")[0].job_id == job_id
    for _ in range(2):
        admin.delete_job(job_id)

    assert cluster.run_with_catalog(lambda catalog: catalog.store.get_range(f"throttle/{job_id}/")) == []

    cutoff = CUTOFF.timestamp()
    expected = [
        ("admin admin", "create", {"name": "nightly", "cutoff": cutoff, "required_holders": ("a", "b")}),
        ("holder a", "upload", {"name": "rows", "row_count": 90}),
        ("holder b", "upload", {"name": "rows", "row_count": 37}),
        ("holder b", "withdraw", {"name": "rows"}),
        ("admin admin", "extend", {"previous_cutoff": cutoff, "cutoff": cutoff + 3600}),
        ("coordinator 0", "fail", {"reason": reason}),
        ("admin admin", "seal", {"without": ("b",)}),
        ("coordinator 0", "succeed", {"row_count": 90}),
        ("holder a", "request_download", {"iteration": 1}),
        ("admin admin", "delete", {}),
    ]
    assert summarize_entries(admin, job_id=job_id) == expected
    assert summarize_entries(holder_a, job_id=job_id) == [each for each in expected if each[0] != "holder b"]
    assert summarize_entries(holder_b, job_id=job_id) == [each for each in expected if each[0] != "holder a"]
    entries = admin.list_audit_entries(job_id=job_id)
    assert all(started_at <= each.time <= time.time() for each in entries)
    since, until = (datetime.fromtimestamp(entries[index].time - 1e-5, UTC) for index in (3, 6))
    assert admin.list_audit_entries(job_id=job_id, since=since, until=until) == entries[3:6]

    runner = CommandRunner(tmp_path)
    arguments = ("audit", "--job", job_id, "--profile", cluster.directory / "profiles/admin.toml")
    assert runner.read_json(*arguments) == json.loads(msgspec.json.encode(entries))
    header, line, _ = runner.run_command(*arguments, "--since", "1960-01-01T00:00Z").split("\n", 2)
    assert header.split() == ["TIME", "IDENTITY", "ACTION", "JOB", "DETAILS"]
    assert line.endswith(f'{job_id}  name="nightly" cutoff={CUTOFF:%F}T00:00:00Z required_holders=["a", "b"]')
    assert "with a UTC offset" in runner.read_error(*arguments, "--until", "2027-01-01")


def test_cutoff_cancellation_retry_and_rejection_are_recorded(cluster):
    job_id = cluster.create_job(500, holders="b", cutoff=CUTOFF)
    with pytest.raises(InvalidInputError, match="failed its validation"):
        cluster.commit_upload(HOLDER_A, stage_upload(cluster, job_id, lambda share: add_defect(share, "range", 0)))
    expire_cutoff(cluster, job_id)
    for action in (
        cluster.admin.cancel_job,
        cluster.admin.cancel_job,
        cluster.admin.retry_job,
        cluster.admin.delete_job,
    ):
        action(job_id)
    assert [each[:2] for each in summarize_entries(cluster.clients["a"], job_id=job_id)] == [
        ("admin admin", "create"),
        ("holder a", "reject_upload"),
        ("coordinator 0", "seal"),
        ("admin admin", "cancel"),
        ("admin admin", "retry"),
        ("admin admin", "delete"),
    ]


def test_workers_log_the_first_read_of_a_result(cluster):
    job_id = cluster.finish_job(cluster.create_job())
    cluster.assert_result(job_id, 2)
    logs = [(cluster.directory / f"workers/{index}/process.log").read_text() for index in range(4)]
    for kind in ("centers", "labels"):
        counts = [log.count(f"job {job_id}: holder a read a share of the {kind} of iteration 2") for log in logs]
        assert max(counts) == 1 and sum(counts) >= 2


def test_cluster_actions_are_recorded_for_administrators_only(tmp_path):
    with start_cluster(worker_count=5) as cluster:
        runner = CommandRunner(tmp_path)
        cluster.run_with_catalog(lambda catalog: catalog.write({}, {format_suspect_key(2): SuspectRecord("excluded")}))
        [certificate] = (cluster.directory / "profiles").rglob("b.crt")
        for _ in range(2):
            cluster.admin.readmit_worker(2)
            cluster.admin.replace_worker(1)
            runner.run_command(
                "certificate", "revoke", certificate, "--profile", cluster.directory / "profiles/admin.toml"
            )
            runner.run_command("holder", "remove", cluster.directory, "b")
        entries = summarize_entries(cluster.admin)
        assert [each[:2] for each in entries[:1]] == [("coordinator 0", "reconcile")]
        assert entries[1:3] == [
            ("admin admin", "readmit_worker", {"worker_index": 2}),
            ("admin admin", "replace_worker", {"worker_index": 1, "spare_index": 4}),
        ]
        key, identity = (details for _, _, details in entries[3:])
        assert "CN=b" in key["stated_subject"] and identity["stated_subject"] == "holder b"
        assert {key["revocation_id"], identity["revocation_id"]} == set(
            cluster.admin.get_cluster_status().revocation_ids
        )
        assert cluster.clients["a"].list_audit_entries() == []
        with pytest.raises(PermissionDeniedError):
            cluster.send_request(COORDINATOR, COORDINATOR, ListAuditEntries(), AuditPage)

        revocation_ids = [f"{index:032x}" for index in range(120)]
        cluster.admin.add_revocations(revocation_ids)
        assert sorted(each[2]["revocation_id"] for each in summarize_entries(cluster.admin)[5:]) == revocation_ids


@pytest.mark.parametrize("metadata", ["sqlite", "etcd"])
def test_restore_and_loss_of_the_store_keep_every_entry(metadata, tmp_path):
    with start_cluster(metadata=metadata) as cluster:
        job_id, restoration = cluster.create_job(), MetadataLoss(cluster, "restore")
        runner, arguments = CommandRunner(tmp_path), ("audit", "--profile", cluster.directory / "profiles/admin.toml")
        restoration.save()
        cluster.finish_job(job_id)
        cluster.clients["a"].download(job_id)
        cluster.admin.delete_job(job_id)
        expected = runner.read_json(*arguments)
        assert [each["action"] for each in expected[-2:]] == ["request_download", "delete"]
        for loss, added_actions in (
            (MetadataLoss(cluster, "wipe"), ["reconcile"]),
            (restoration, ["restore", "reconcile"]),
        ):
            loss.apply()
            cluster.start_processes()
            entries = runner.read_json(*arguments)
            assert entries[: len(expected)] == expected
            assert [each["action"] for each in entries[len(expected) :]] == added_actions
            expected = entries


def test_command_lists_the_entries_of_a_job_whose_deletion_is_unconfirmed(tmp_path):
    with start_cluster() as cluster:
        job_id, profile = cluster.create_job(), cluster.directory / "profiles/admin.toml"
        assert cluster.admin.list_audit_entries(job_id=job_id)
        cluster.kill_processes("workers", 0, 1)
        with Client(profile, timeout_seconds=3) as admin, pytest.raises(UnavailableError, match="outcome is unknown"):
            admin.delete_job(job_id)
        entry = CommandRunner(tmp_path).read_json("audit", "--job", job_id, "--profile", profile)[-1]
        assert (entry["action"], entry["details"]) == ("delete", {"outcome": "unconfirmed"})


@pytest.mark.parametrize("metadata", ["sqlite", "etcd"])
def test_pages_are_bounded_and_only_expired_entries_are_deleted(metadata):
    with start_cluster(metadata=metadata) as cluster:
        now, records = time.time() - 100, {}
        records |= create_settled_entry(now - stored_entries.RETENTION_SECONDS, ADMIN, "cancel", "0" * 16)
        records |= create_settled_entry(now - stored_entries.RETENTION_SECONDS + 86400, ADMIN, "retry", "0" * 16)
        for index in range(2500):  # All at one time, and the last 20 of 64 KiB each.
            name = "x" * 2**16 * (index >= 2480)
            records |= create_settled_entry(now + (index >= 2480), HOLDER_A, "upload", "1" * 16, index=index, name=name)
        cluster.run_with_catalog(lambda catalog: catalog.write_in_chunks({}, encode_records(records)))
        entries = cluster.admin.list_audit_entries(job_id="1" * 16)
        assert sorted(each.details["index"] for each in entries) == list(range(2500))
        assert [each.job_id for each in cluster.clients["b"].list_audit_entries()][-1:] == ["0" * 16]
        for since, entry_count in ((now, log.PAGE_ENTRY_COUNT), (now + 1, 16)):
            page, _ = cluster.send_request(ADMIN, COORDINATOR, ListAuditEntries(since=since), AuditPage)
            assert len(page.entries) == entry_count and page.next_cursor
        cluster.kill_processes("coordinators")
        cluster.start_processes()
        wait_until(lambda: [each.action for each in cluster.admin.list_audit_entries(job_id="0" * 16)] == ["retry"])


def run_with_context(tmp_path, scenario):
    async def run_scenario():
        view = mock.Mock(jobs={}, pending_audit_entries={}, refresh=mock.AsyncMock())
        context = mock.Mock(index=0, view=view, catalog=Catalog(SqliteStore(tmp_path / "metadata.sqlite")))
        try:
            await scenario(context)
        finally:
            await context.catalog.store.close()

    asyncio.run(run_scenario())


def test_repeated_download_requests_are_throttled_per_holder(tmp_path, monkeypatch):
    monkeypatch.setattr(audit, "UNTHROTTLED_ENTRY_COUNT", 3)

    async def scenario(context):
        for now, holder, request_count in ((1.0, "a", 8), (3600.0, "a", 2), (3600.5, "b", 1), (3601.0, "a", 4)):
            context.get_time.return_value = now
            await asyncio.gather(*(audit.write_download_request(context, holder, "0", 1) for _ in range(request_count)))
        entries = await context.catalog.read_records(AUDIT_PREFIX, AuditEntry)
        assert sorted((each.time, each.identity, "throttle_seconds" in each.details) for each in entries) == [
            *((1.0, "a", is_last) for is_last in (False, False, True)),
            (3600.5, "b", False),
            (3601.0, "a", True),
        ]
        await context.catalog.write({}, {"tombstone/1": 0.0})
        with pytest.raises(NotFoundError):
            await audit.write_download_request(context, "a", "1", 1)
        assert await context.catalog.store.get_range("throttle/1/") == []

    run_with_context(tmp_path, scenario)


def test_entry_has_the_local_time_while_the_clusters_time_is_unknown():
    context = mock.Mock(index=1, get_time=mock.Mock(side_effect=UnavailableError))
    context.clock.get_local_time.return_value = 7.0
    [(key, entry)] = audit.create_entry(context, ADMIN, "revoke").items()
    assert key.startswith(f"{PENDING_AUDIT_PREFIX}0000000000007000000-") and entry.time == 7.0
    context.view.jobs = {"0": mock.Mock(job=mock.Mock(created_at=9.0))}
    assert [each.time for each in audit.create_entry(context, ADMIN, "cancel", "0").values()] == [9.0]


@pytest.mark.parametrize("interval_seconds", [700, 20_000, 300_000])
def test_key_ranges_grow_with_the_result_and_not_with_the_log(tmp_path, monkeypatch, interval_seconds):
    """etcd visits every key of a requested range, whatever the limit."""
    monkeypatch.setattr(log, "PAGE_ENTRY_COUNT", 10)
    copies = mock.Mock(spec=log.WorkerCopies, list_segment_names=list, list_pending_names=list)
    monkeypatch.setattr(log, "WorkerCopies", lambda context: copies)
    times = [1.8e9 + index * interval_seconds for index in range(1000)]

    async def scenario(context):
        get_range, range_sizes = context.catalog.store.get_range, []

        async def record_range(prefix, start="", limit=None, end=""):
            range_sizes.append(len(await get_range(prefix, start, None, end)))
            return await get_range(prefix, start, limit, end)

        async def list_times(**options):
            range_sizes.clear()
            entries, cursor = [], ""
            while cursor is not None:
                page = await log.AuditLog(context, None).read_page(ADMIN, ListAuditEntries(cursor=cursor, **options))
                entries, cursor = [*entries, *page.entries], page.next_cursor
            return [entry.time for entry in entries]

        created_at, records = times[-1] + 31 * 86400, {}
        job_times = [created_at - 86400, created_at, created_at + 1000 * 86400]
        for job_id, timestamps in (("old", times), ("new", job_times)):
            for timestamp in timestamps:
                records |= create_settled_entry(timestamp, ADMIN, "extend", job_id)
        await context.catalog.write_in_chunks({}, encode_records(records))
        monkeypatch.setattr(context.catalog.store, "get_range", record_range)
        context.view.jobs["new"] = mock.Mock(job=mock.Mock(created_at=created_at))
        context.get_time.return_value = created_at

        await stored_entries.delete_expired_entries(context)
        assert range_sizes == [0]
        assert await list_times() == times + job_times
        assert sum(range_sizes) < 10 * len(times)  # Unbounded ranges give 50 times.
        assert await list_times(job_id="new") == job_times
        assert sum(range_sizes) == len(job_times)

    run_with_context(tmp_path, scenario)
