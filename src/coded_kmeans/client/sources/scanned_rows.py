"""Two passes over the sources of an upload that provably read the same quantized rows."""

import asyncio
import hmac
import itertools
from collections.abc import Iterator, Sequence
from dataclasses import dataclass, field
from typing import Any, Self

import msgspec
import numpy as np
import xxhash
from numpy.typing import NDArray

from coded_kmeans.client.sources.chunking import rechunk_rows
from coded_kmeans.client.sources.row_source import RowSource
from coded_kmeans.errors import InvalidInputError
from coded_kmeans.lloyd.parameters import JobParameters
from coded_kmeans.lloyd.quantization import quantize_rows

CHUNK_VALUE_COUNT = 2**18
MAXIMUM_CHUNK_ROW_COUNT = 2**13


class RowHasher:
    """The digest depends on the quantized rows and their order, but not on chunk or file boundaries."""

    def __init__(self) -> None:
        self._hasher = xxhash.xxh3_128()

    def add_rows(self, quantized_rows: NDArray[Any]) -> bytes:
        """Return the digest of all rows so far. It is unkeyed, and therefore secret."""
        self._hasher.update(np.ascontiguousarray(quantized_rows, "<u4").data)
        return self._hasher.digest()


@dataclass(frozen=True)
class ScannedRows:
    sources: Sequence[RowSource]
    parameters: JobParameters
    row_count: int
    clipped_value_count: int
    digests: list[bytes] = field(repr=False)
    """The digest at the end of each chunk."""

    @classmethod
    async def scan_sources(cls, sources: Sequence[RowSource], parameters: JobParameters) -> Self:
        """Validate, count and hash every row."""
        hasher = RowHasher()
        summaries = (
            (len(rows), int(count_clipped_values(rows, parameters).sum()), hasher.add_rows(quantized_rows))
            for rows, quantized_rows in read_quantized_chunks(sources, parameters)
        )
        row_count, clipped_value_count, digests = 0, 0, []
        while (summary := await asyncio.to_thread(lambda: next(summaries, None))) is not None:
            row_count += summary[0]
            clipped_value_count += summary[1]
            digests.append(summary[2])
        if row_count == 0:
            raise InvalidInputError(f"{format_source_names(sources)}: there are no rows")
        return cls(sources, parameters, row_count, clipped_value_count, digests)

    def read_segments(self, segment_row_count: int) -> Iterator[NDArray[np.uint32]]:
        """Yield the quantized rows again, raising before the first segment that differs from the scan.

        A check at the end would be too late: a later upload of the original rows would reuse the stored segments.
        """
        return rechunk_rows(self._read_verified_chunks(), segment_row_count)

    def _read_verified_chunks(self) -> Iterator[NDArray[np.uint32]]:
        hasher, chunks = RowHasher(), read_quantized_chunks(self.sources, self.parameters)
        for chunk, expected_digest in itertools.zip_longest(chunks, self.digests):
            if chunk is None or hasher.add_rows(chunk[1]) != expected_digest:
                names = format_source_names(self.sources)
                raise InvalidInputError(f"{names}: the rows changed during the upload; nothing was saved")
            yield chunk[1]


def get_chunk_row_count(parameters: JobParameters) -> int:
    return min(CHUNK_VALUE_COUNT // parameters.feature_count, MAXIMUM_CHUNK_ROW_COUNT)


def read_quantized_chunks(
    sources: Sequence[RowSource], parameters: JobParameters
) -> Iterator[tuple[NDArray[Any], NDArray[np.uint32]]]:
    """Validate the rows, and yield each chunk as it was read and quantized."""
    for source in sources:
        row_index = 0
        for rows in source.read_chunks(get_chunk_row_count(parameters)):
            yield rows, quantize_rows(rows, parameters, source.name, row_index).astype("<u4")
            row_index += len(rows)


def count_clipped_values(rows: NDArray[Any], parameters: JobParameters) -> NDArray[np.int64]:
    """Return the count for each feature of the valid `rows`."""
    if not parameters.clip:
        return np.zeros(parameters.feature_count, np.int64)
    is_clipped = (rows < np.array(parameters.lower_bounds)) | (rows > np.array(parameters.upper_bounds))
    return np.asarray(is_clipped.sum(axis=0), np.int64)


def format_source_names(sources: Sequence[RowSource]) -> str:
    return sources[0].name + (f" to {sources[-1].name}" if len(sources) > 1 else "")


def compute_mac(key: bytes, *parts: str | bytes) -> str:
    return hmac.digest(key, msgspec.msgpack.encode(parts), "sha256")[:16].hex()


def compute_fingerprint(key: bytes, job_id: str, upload_name: str, digest: bytes) -> str:
    return compute_mac(key, "fingerprint", job_id, upload_name, digest)
