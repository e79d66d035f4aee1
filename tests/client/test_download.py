"""Downloads from workers that are slow, down or wrong."""

import asyncio
import itertools
from collections import Counter

import msgspec
import numpy as np
import pytest

from coded_kmeans import UnavailableError
from coded_kmeans.api.messages import Done
from coded_kmeans.api.requests import Segment
from coded_kmeans.client.transfer import share_reader
from coded_kmeans.coding.lagrange import get_code
from coded_kmeans.fields.binary import BINARY_FIELD
from coded_kmeans.fields.prime import PRIME_FIELD
from coded_kmeans.fields.random import RandomStream
from coded_kmeans.lloyd.layout import ShareLayout
from tests.client.support import JOB_ID, MockService, encode_release, pause_servers


def create_service(directory, surplus_count):
    """12 workers with S = 3 and Q = 9. D is 4 for E = 0, and 3 otherwise."""
    service = MockService(directory, worker_count=12, fault_threshold=3)
    service.status = msgspec.structs.replace(service.status, surplus_count=surplus_count)
    service.group = service.cluster.get_group(surplus_count)
    service.center_shares = encode_release(service.quantized_centers, service.group)
    return service


def assert_correct_download(service, **options):
    result = service.run_client(lambda client: client.download(JOB_ID), **options)
    np.testing.assert_array_equal(result.quantized_centers, service.quantized_centers)
    return result


def delay_workers_until_decoding(service, monkeypatch, delayed_indexes):
    """The other workers' shares are the input of the first decoding."""
    has_decoded, decode_shares = asyncio.Event(), share_reader.ShareReader._decode_shares

    async def record_decoding(reader, shares):
        try:
            return await decode_shares(reader, shares)
        finally:
            has_decoded.set()

    async def delay_worker(role, index, request):
        if role == "worker" and index in delayed_indexes:
            await has_decoded.wait()

    monkeypatch.setattr(share_reader.ShareReader, "_decode_shares", record_decoding)
    service.intercept_request = delay_worker


@pytest.mark.parametrize("surplus_count", [0, 1, 2])
def test_download_needs_exactly_the_decoding_count_and_retries_workers(tmp_path, monkeypatch, surplus_count):
    service, attempt_counts = create_service(tmp_path, surplus_count), Counter()
    monkeypatch.setattr(share_reader, "QUORUM_TIMEOUT_SECONDS", 0.1)

    async def answer_late(role, index, request):
        if role == "worker":
            attempt_counts[index] += 1
            if index >= service.group.decoding_count:
                await asyncio.Event().wait()
            if attempt_counts[index] < 3:
                raise UnavailableError("the commit record has not arrived")

    service.intercept_request = answer_late
    result = assert_correct_download(service)
    assert (result.iteration, result.is_final, result.labels_.shape, result.labels_by_upload) == (1, False, (0,), {})
    pause_servers(service, "worker", range(service.group.decoding_count - 1, 12))
    with pytest.raises(UnavailableError, match=f"{service.group.decoding_count} are required"):
        assert_correct_download(service, timeout_seconds=1)


@pytest.mark.parametrize("surplus_count", [0, 2])
@pytest.mark.parametrize(("wrong_index", "column", "bit"), [(0, 0, 0), (4, 14, 37), (8, 7, 61), (1, 3, 63)])
def test_one_wrong_share_is_excluded_while_s_workers_are_down(tmp_path, surplus_count, wrong_index, column, bit):
    service = create_service(tmp_path, surplus_count)
    service.center_shares[wrong_index, column] ^= np.uint64(1 << bit)
    pause_servers(service, "worker", (9, 10, 11))
    assert_correct_download(service)


@pytest.mark.parametrize("surplus_count", [0, 2])
@pytest.mark.parametrize(("wrong_index", "column"), [(0, 0), (3, 1234), (8, -1)])
def test_one_wrong_label_share_is_excluded_while_s_workers_are_down(tmp_path, surplus_count, wrong_index, column):
    service = create_service(tmp_path, surplus_count)
    layout, row_count = ShareLayout(service.group, service.job.parameters), 1000 * service.group.block_row_count
    secrets = BINARY_FIELD.sample(RandomStream(), service.group.slot_count, 1000 * layout.parameters.label_bits)
    service.label_shares = get_code(BINARY_FIELD, service.group).encode(secrets, RandomStream())
    service.uploads = {"rows": (Segment("segment", 0, row_count),)}
    expected_labels = layout.decode_labels(dict(enumerate(service.label_shares)))
    service.label_shares[wrong_index, column] ^= 1
    pause_servers(service, "worker", (9, 10, 11))
    np.testing.assert_array_equal(assert_correct_download(service).labels_, expected_labels)


def test_job_without_surplus_waits_for_two_surplus_shares(tmp_path, monkeypatch):
    service = create_service(tmp_path, 0)
    service.center_shares[0, 3] ^= 1
    monkeypatch.setattr(share_reader, "SURPLUS_TIMEOUT_SECONDS", 0.001)
    attempt_counts = Counter()

    async def answer_late(role, index, request):
        attempt_counts[role, index] += 1
        if role == "worker" and index > service.group.degree and attempt_counts[role, index] < 5:
            raise UnavailableError("the commit record has not arrived")

    service.intercept_request = answer_late
    assert_correct_download(service)


def test_truncated_share_and_several_wrong_shares_are_excluded(tmp_path, monkeypatch, caplog):
    service = create_service(tmp_path, 2)
    for index, column in ((0, 3), (2, 3), (5, 9)):
        service.center_shares[index, column] ^= 1
    delay_workers_until_decoding(service, monkeypatch, range(7, 12))
    delay_worker = service.intercept_request

    async def truncate_share(role, index, request):
        return Done() if (role, index) == ("worker", 1) else await delay_worker(role, index, request)

    service.intercept_request = truncate_share
    assert_correct_download(service)
    assert "wrong shares of workers [0, 2, 5]" in caplog.text


def test_double_error_that_looks_like_a_single_one_is_never_corrected_from_the_minimum(tmp_path, monkeypatch):
    """Workers 0 to 4 agree on a wrong polynomial, so among the first D + 3 shares only worker 5 looks wrong."""
    service = create_service(tmp_path, 2)
    errors = np.array([[0], [0], [0], [1]], np.uint64)
    errors = get_code(PRIME_FIELD, service.group).evaluate((0, 1, 2, 3), (0, 1, 2, 3, 4), errors)
    service.center_shares[:5, :1] = PRIME_FIELD.add(service.center_shares[:5, :1], errors)
    pause_servers(service, "worker", range(6, 12))
    with pytest.raises(UnavailableError, match="too few agree"):
        assert_correct_download(service, timeout_seconds=1)
    delay_workers_until_decoding(service, monkeypatch, range(6, 12))
    assert_correct_download(service)


def test_fault_in_the_clients_decoding_is_detected(service, monkeypatch):
    decode_centers, call_indexes = ShareLayout.decode_centers, itertools.count()
    monkeypatch.setattr(
        ShareLayout, "decode_centers", lambda *arguments: decode_centers(*arguments) + (next(call_indexes) == 0)
    )
    assert_correct_download(service)


def test_excluded_worker_is_not_read(service):
    service.status_overrides = {"excluded_workers": (3,)}
    assert_correct_download(service)
    assert ("worker", 3) not in service.connections
