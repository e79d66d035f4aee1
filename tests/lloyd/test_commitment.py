import numpy as np
import pytest

from coded_kmeans.coding.group import GroupParameters
from coded_kmeans.coding.lagrange import get_code
from coded_kmeans.fields.prime import PRIME, PRIME_FIELD
from coded_kmeans.lloyd.commitment import DIGEST_SIZE, compute_commitments, open_commitment
from coded_kmeans.lloyd.layout import encode_rows

ROWS = np.arange(6).reshape(3, 2)
pytestmark = pytest.mark.parametrize("group", [GroupParameters(4, 1, 1), GroupParameters(12, 2, 2, 2)])


def add_commitment(shares, group):
    encoding_id, commitments = compute_commitments(shares, group)
    return encoding_id, np.hstack([shares, commitments])


def open_share(encoding_id, staged_share, group, position):
    return open_commitment(encoding_id, memoryview(staged_share.tobytes()), group, position)


def test_share_opens_only_at_its_position_and_only_unchanged(group):
    shares = encode_rows(ROWS, group)
    encoding_id, staged_shares = add_commitment(shares, group)
    assert staged_shares.max() < PRIME
    for position, staged_share in enumerate(staged_shares):
        assert open_share(encoding_id, staged_share, group, position) == shares[position].tobytes()
        assert open_share(encoding_id, staged_share, group, (position + 1) % group.size) is None
        for difference in np.identity(len(staged_share), np.uint64):
            assert open_share(encoding_id, staged_share ^ difference, group, position) is None


def test_staged_shares_have_degree_d_so_that_a_repair_rebuilds_them(group):
    _, staged_shares = add_commitment(encode_rows(ROWS, group), group)
    assert get_code(PRIME_FIELD, group).is_consistent(dict(enumerate(staged_shares)), group.degree)


def test_digests_depend_on_fresh_salts_that_t_workers_cannot_interpolate(group):
    shares = encode_rows(ROWS, group)
    first, second = (add_commitment(shares, group)[1][:, shares.shape[1] :] for _ in range(2))
    assert not np.intersect1d(first, second).size
    for index in range(DIGEST_SIZE):
        salts = dict(enumerate(first[:, index : index + 1].copy()))
        assert not get_code(PRIME_FIELD, group).is_consistent(salts, group.degree - 1)
