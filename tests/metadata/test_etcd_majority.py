"""An etcd member that answers linearizable reads with other contents than the majority."""

import asyncio

import pytest

from coded_kmeans.errors import UnavailableError
from coded_kmeans.metadata.etcd import EtcdStore
from coded_kmeans.metadata.etcd_majority import MemberResponse, find_majority, list_missing_reads
from coded_kmeans.metadata.factory import open_store
from tests.support.etcd import run_with_store, start_etcd


@pytest.fixture(scope="module")
def majority(tmp_path_factory):
    with start_etcd(tmp_path_factory.mktemp("majority") / "cluster") as cluster:
        yield cluster


@pytest.fixture(scope="module")
def minority(tmp_path_factory):
    """A member of a second store always answers. Whether a really divergent one does depends on the elections."""
    with start_etcd(tmp_path_factory.mktemp("minority") / "cluster") as cluster:
        yield cluster


def write_value(cluster, value):
    return cluster.run_with_store(lambda store: store.transact({}, {"key": value}))


@pytest.fixture(params=[-3, 0, 3], ids=["behind", "equal", "ahead"])
def endpoints(request, majority, minority):
    """The first one is divergent. The parameter is its revision minus that of the others."""
    offset = write_value(minority, b"lost") - write_value(majority, b"current")
    for _ in range(request.param - offset):
        write_value(minority, b"lost")
    for _ in range(offset - request.param):
        write_value(majority, b"current")
    return [minority.config.etcd_endpoints[0], *majority.config.etcd_endpoints[1:]]


@pytest.fixture
def store(endpoints, majority, minority, monkeypatch):
    store, minority_store = open_store(None, endpoints, *majority.credentials), minority.open_store()

    async def send_request(endpoint, path, request):  # Each cluster has its own CA.
        sender = minority_store if endpoint == endpoints[0] else store
        response = await EtcdStore._send_request(sender, endpoint, path, request)
        response.get("header", {}).pop("cluster_id", None)  # A divergent member has the cluster id of the others.
        return response

    async def close_stores():
        await EtcdStore.close(store)
        await minority_store.close()

    monkeypatch.setattr(store, "_send_request", send_request)
    monkeypatch.setattr(store, "close", close_stores)
    return store


def test_read_returns_the_contents_of_the_majority(store):
    assert run_with_store(store, lambda store: store.get("key")).value == b"current"


def test_transaction_is_evaluated_by_the_majority(store, majority):
    entry = majority.run_with_store(lambda store: store.get("key"))
    revision = run_with_store(store, lambda store: store.transact({"key": entry.revision}, {"key": b"new"}))
    assert majority.run_with_store(lambda store: store.get("key")) == ("key", b"new", revision)


@pytest.mark.parametrize("endpoints", [-3], indirect=True)
@pytest.mark.parametrize("conditions", [{}, {"key": 0}], ids=["success", "failure"])
def test_outcome_that_only_a_divergent_member_reports_is_unknown(store, endpoints, conditions, monkeypatch):
    monkeypatch.setattr(store, "_confirm_leader", lambda: asyncio.sleep(0, (endpoints[0], 0)))
    with pytest.raises(UnavailableError, match="contradicts the other members"):
        run_with_store(store, lambda store: store.transact(conditions, {"key": b"new"}))


def test_probe_reports_only_the_divergent_member(store, endpoints):
    assert run_with_store(store, EtcdStore.probe_members) == dict(zip(endpoints, [False, True, True], strict=True))


def test_concurrent_writes_make_no_member_divergent(majority):
    async def write_and_probe(store, key):
        for index in range(10):
            revision = await store.transact({}, {key: bytes([index]), "key": b""})
            assert (await store.get("key")).revision >= revision
            assert all((await store.probe_members()).values())

    majority.run_with_store(lambda store: asyncio.gather(*(write_and_probe(store, key) for key in "abcd")))


def test_member_is_never_read_at_an_earlier_revision():
    responses = [MemberResponse(endpoint, revision, {}) for endpoint, revision in zip("abc", (1, 2, 3), strict=True)]
    assert list_missing_reads(responses) == {("a", 2), ("a", 3), ("b", 3)}


def test_majority_needs_distinct_endpoints_and_one_revision():
    assert not find_majority([MemberResponse("a", 1, {}), MemberResponse("a", 1, {})], 3)
    assert find_majority([MemberResponse("a", 1, {}), MemberResponse("b", 1, {})], 3)
    assert not find_majority([MemberResponse("a", 1, {}), MemberResponse("b", 2, {})], 3)


def test_members_of_two_stores_are_no_majority():
    responses = [MemberResponse(each, 1, {"header": {"cluster_id": each}}) for each in "ab"]
    assert not find_majority(responses, 3)


def test_lease_that_only_one_member_lacks_is_no_refusal(majority, monkeypatch):
    post_request = EtcdStore._post

    async def report_missing_lease(store, endpoint, path, request):
        response = await post_request(store, endpoint, path, request)
        return {} if path == "kv/txn" else response

    lease = majority.run_with_store(lambda store: store.grant_lease(3600))
    monkeypatch.setattr(EtcdStore, "_post", report_missing_lease)
    with pytest.raises(UnavailableError, match="contradicts the other members"):
        majority.run_with_store(lambda store: store.transact({}, {"applied": b""}, lease))


def test_keys_of_a_lease_that_only_the_leader_lacks_are_deleted(majority, monkeypatch):
    post_request = EtcdStore._post

    async def renew_missing_lease(store, endpoint, path, request):
        return await post_request(store, endpoint, path, {"ID": "1"} if path == "lease/keepalive" else request)

    async def check_store(store):
        lease = await store.grant_lease(3600)
        assert await store.transact({}, {"leased": b""}, lease)
        assert not await store.renew_lease(lease)
        assert await store.get("leased") is None

    monkeypatch.setattr(EtcdStore, "_post", renew_missing_lease)
    majority.run_with_store(check_store)


def test_probe_prefers_neither_of_two_members_that_disagree(store, endpoints, monkeypatch):
    monkeypatch.setattr(store, "_endpoints", endpoints[:2])
    assert not any(run_with_store(store, EtcdStore.probe_members).values())
