"""A faulty client, as an encoder that changes the shares of the production client."""

from contextvars import ContextVar

import numpy as np

from coded_kmeans.fields.prime import PRIME_FIELD
from coded_kmeans.lloyd.layout import encode_rows

current_defect = ContextVar("current_defect", default=None)


def add_defect(share, defect, worker_index, weight_index=-1):
    """A constant that is added to every worker's share is added to the secret in every slot."""
    elements = np.frombuffer(share, PRIME_FIELD.dtype)
    offsets = np.zeros_like(elements)
    errors = {"range": (0, 2**20), "weight": (weight_index, 1), "inconsistent": (0, (worker_index + 2) ** 11)}
    index, offset = errors[defect]
    offsets[index] = offset
    return PRIME_FIELD.add(elements, offsets).tobytes()


def encode_with_defect(rows, group, outcome_count=0):
    """Replaces the client's `encode_rows`, so that the client commits to the wrong shares."""
    shares = encode_rows(rows, group, outcome_count)
    column_size = shares.shape[1] // (rows.shape[1] + 1 + bool(outcome_count))
    weight_index = (rows.shape[1] - outcome_count + 1) * column_size - 1
    if defect := current_defect.get():
        for position, share in enumerate(shares):
            share[:] = np.frombuffer(add_defect(share, defect, position, weight_index), PRIME_FIELD.dtype)
    return shares
