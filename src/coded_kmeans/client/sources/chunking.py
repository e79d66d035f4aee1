"""Regrouping of a stream of row blocks into chunks of a fixed row count."""

from collections.abc import Iterable, Iterator
from typing import Any

import numpy as np
from numpy.typing import NDArray


def rechunk_rows(blocks: Iterable[NDArray[Any]], row_count: int) -> Iterator[NDArray[Any]]:
    """Yield the rows of `blocks` in order, in chunks of exactly `row_count` rows except for the last."""
    if row_count < 1:
        raise ValueError(f"row_count must be at least 1, got {row_count}")
    parts: list[NDArray[Any]] = []
    missing_row_count = row_count
    for block in blocks:
        while len(block) >= missing_row_count:
            parts.append(block[:missing_row_count])
            chunk = np.concatenate(parts) if len(parts) > 1 else parts[0]
            block, parts, missing_row_count = block[missing_row_count:], [], row_count
            yield chunk
        if len(block):
            parts.append(block)
            missing_row_count -= len(block)
    if parts:
        yield np.concatenate(parts)
