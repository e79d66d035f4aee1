"""Two passes over a source that provably read the same quantized rows."""

import asyncio
import itertools
from collections.abc import Iterator
from dataclasses import dataclass, field
from typing import Self

import numpy as np
import xxhash
from numpy.typing import NDArray

from coded_kmeans.client.chunking import rechunk_rows
from coded_kmeans.client.sources import RowSource
from coded_kmeans.errors import InvalidInputError
from coded_kmeans.lloyd.parameters import JobParameters
from coded_kmeans.lloyd.quantization import quantize_rows

CHUNK_VALUE_COUNT = 2**18
MAXIMUM_CHUNK_ROW_COUNT = 2**13


@dataclass(frozen=True)
class ScannedRows:
    source: RowSource
    parameters: JobParameters
    row_count: int
    digests: list[bytes] = field(repr=False)
    """The hash of all rows up to the end of each chunk. Unkeyed, and therefore secret."""

    @classmethod
    async def scan_source(cls, source: RowSource, parameters: JobParameters) -> Self:
        """Validate, count and hash every row."""
        chunks = _read_hashed_chunks(source, parameters)
        row_count, digests = 0, []
        while (chunk := await asyncio.to_thread(lambda: next(chunks, None))) is not None:
            row_count += len(chunk[0])
            digests.append(chunk[1])
        if row_count == 0:
            raise InvalidInputError(f"{source.name}: there are no rows")
        return cls(source, parameters, row_count, digests)

    def read_segments(self, segment_row_count: int) -> Iterator[NDArray[np.uint32]]:
        """Yield the quantized rows again, raising before the first segment that differs from the scan.

        A check at the end would be too late: a later upload of the original rows would reuse the stored segments.
        """
        return rechunk_rows(self._read_verified_chunks(), segment_row_count)

    def _read_verified_chunks(self) -> Iterator[NDArray[np.uint32]]:
        chunks = _read_hashed_chunks(self.source, self.parameters)
        for chunk, expected_digest in itertools.zip_longest(chunks, self.digests):
            if chunk is None or chunk[1] != expected_digest:
                raise InvalidInputError(f"{self.source.name}: the rows changed during the upload; nothing was saved")
            yield chunk[0]


def _read_hashed_chunks(source: RowSource, parameters: JobParameters) -> Iterator[tuple[NDArray[np.uint32], bytes]]:
    hasher = xxhash.xxh3_128()
    row_index = 0
    for rows in source.read_chunks(min(CHUNK_VALUE_COUNT // parameters.feature_count, MAXIMUM_CHUNK_ROW_COUNT)):
        quantized_rows = quantize_rows(rows, parameters, source.name, row_index).astype("<u4")
        hasher.update(quantized_rows.data)
        row_index += len(rows)
        yield quantized_rows, hasher.digest()
