"""A holder's commitment to the shares of one segment, which fixes its rows (journal/upload-commitment.md).

A staged share is the worker's share of the rows, its salt, and the digests of all positions' shares. The encoding id is
the hash of those digests. A coordinator records it before the cutoff, and a validation uses only shares that match it.

The salts are evaluations of uniform polynomials of degree D, and the digests are constant polynomials. So a repair
rebuilds both with the share, and T workers know no other worker's salt, with which they could test a guess (leak).
"""

import hashlib

import numpy as np

from coded_kmeans.coding.group import GroupParameters
from coded_kmeans.coding.lagrange import get_code
from coded_kmeans.fields.field import Array
from coded_kmeans.fields.prime import PRIME, PRIME_FIELD
from coded_kmeans.fields.random import RandomStream
from coded_kmeans.lloyd.layout import ObjectFormat, ShareLayout

DIGEST_SIZE = 4
"""The field elements of a digest, and of a salt."""
ENCODING_ID_LENGTH = 44
"""Hexadecimal digits, as many as an object name has room for. A collision costs 2**88 hashes."""
RANDOM_ID_LENGTH = 32


def count_commitment_elements(group: GroupParameters) -> int:
    return (1 + group.size) * DIGEST_SIZE


def has_commitment(encoding_id: str) -> bool:
    """Return False for the random ids of release 0.2.0. Workers store no new share under one, which fixes its rows."""
    return len(encoding_id) != RANDOM_ID_LENGTH


def get_staged_format(layout: ShareLayout, row_count: int, encoding_id: str = "") -> ObjectFormat:
    rows_format = layout.get_format("rows", layout.count_blocks(row_count))
    commitment_count = count_commitment_elements(layout.group) if has_commitment(encoding_id) else 0
    return ObjectFormat(PRIME_FIELD, (1, rows_format.element_count + commitment_count))


def _compute_digest(share: Array, salt: Array) -> Array:
    hasher = hashlib.sha256(salt.data)
    hasher.update(share.data)
    return np.asarray(np.frombuffer(hasher.digest(), PRIME_FIELD.dtype) % PRIME)


def _compute_encoding_id(digests: Array) -> str:
    return hashlib.sha256(digests.data).hexdigest()[:ENCODING_ID_LENGTH]


def compute_commitments(shares: Array, group: GroupParameters) -> tuple[str, Array]:
    """Return the encoding id and commitments[worker, :], each a salt and all digests, for shares[worker, :]."""
    stream = RandomStream()
    salts = get_code(PRIME_FIELD, group).encode(PRIME_FIELD.sample(stream, group.slot_count, DIGEST_SIZE), stream)
    digests = np.concatenate(list(map(_compute_digest, shares, salts)))
    return _compute_encoding_id(digests), np.hstack([salts, np.tile(digests, (group.size, 1))])


def open_commitment(
    encoding_id: str, staged_share: memoryview, group: GroupParameters, position: int
) -> memoryview | None:
    """Return the share of the rows in `staged_share`, or None unless `encoding_id` commits to it at `position`."""
    if not has_commitment(encoding_id):
        return staged_share
    elements, count = np.frombuffer(staged_share, PRIME_FIELD.dtype), count_commitment_elements(group)
    share, salt, digests = np.split(elements, [-count, DIGEST_SIZE - count])
    is_committed = _compute_encoding_id(digests) == encoding_id and np.array_equal(
        _compute_digest(share, salt), digests[position * DIGEST_SIZE :][:DIGEST_SIZE]
    )
    return staged_share[: share.nbytes] if is_committed else None
