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
from coded_kmeans.client.sources.file_listing import FileSources
from coded_kmeans.client.sources.outcome_columns import append_outcomes, drop_outcomes
from coded_kmeans.client.sources.row_multiset import HASH_WORD_COUNT, sum_row_hashes
from coded_kmeans.client.sources.row_source import RowSource
from coded_kmeans.errors import InvalidInputError
from coded_kmeans.lloyd.parameters import JobParameters
from coded_kmeans.lloyd.quantization import quantize_rows
from coded_kmeans.lloyd.transforms import RowTransformer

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


class UploadScan:
    """One pass that applies the rules of an upload. The counts are complete once `read_chunks` is exhausted.

    It refuses an invalid value, an upload without rows, a feature with more than `maximum_clipped_fraction` of its
    values clipped and, unless `allow_duplicate` is set, two sources with the same quantized rows in any order.
    """

    def __init__(
        self, sources: Sequence[RowSource], parameters: JobParameters, *, allow_duplicate: bool = False
    ) -> None:
        self._sources, self._parameters = sources, parameters
        self._is_comparing_sources = len(sources) > 1 and not allow_duplicate
        self.row_counts = dict.fromkeys((source.name for source in sources), 0)
        self.clipped_counts, self.null_counts = np.zeros((2, parameters.feature_count), np.int64)
        self.feature_hash_sum, self.row_hash_sum = np.zeros((2, HASH_WORD_COUNT), np.uint64)
        """The latter includes the outcomes, and stays 0 in a job without any."""

    @property
    def row_count(self) -> int:
        return sum(self.row_counts.values())

    def read_chunks(self) -> Iterator[NDArray[np.uint32]]:
        """Yield the quantized rows with their outcomes. Sources that differ only in those are duplicates."""
        names_by_digest: dict[bytes, str] = {}
        for source in self._sources:
            hash_sum, transformer = np.zeros_like(self.feature_hash_sum), create_transformer(source, self._parameters)
            for rows, quantized_rows in _quantize_source(source, transformer, self._parameters):
                self.row_counts[source.name] += len(rows)
                if self._parameters.clip:
                    self.clipped_counts += _count_clipped_values(rows, self._parameters)
                hash_sum += sum_row_hashes(quantized_rows[:, : self._parameters.feature_count])
                if self._parameters.outcome_names:
                    self.row_hash_sum += sum_row_hashes(quantized_rows)
                yield quantized_rows
            if self._parameters.transforms:
                self.null_counts += transformer.null_counts
            self.feature_hash_sum += hash_sum
            if (digest := hash_sum.tobytes()) in names_by_digest:
                raise InvalidInputError(
                    f"{names_by_digest[digest]} and {source.name} have the same rows, which would count twice; "
                    "remove one, or pass --allow-duplicate (allow_duplicate=True) if they are different records"
                )
            if self._is_comparing_sources and self.row_counts[source.name]:
                names_by_digest[digest] = source.name
        if self.row_count == 0:
            raise InvalidInputError(f"{format_source_names(self._sources)}: there are no rows")
        self._check_clipped_fraction()

    def _check_clipped_fraction(self) -> None:
        parameters, fractions = self._parameters, self.clipped_counts / self.row_count
        if excess_count := np.count_nonzero(fractions > parameters.maximum_clipped_fraction):
            index = int(fractions.argmax())
            feature = repr(parameters.feature_names[index]) if parameters.feature_names else f"{index} (0-based index)"
            advice = "check that the values are scaled as the job expects"
            if parameters.transforms:
                advice = "the bounds apply after the job's transforms, so check that the values are in its input units"
            raise InvalidInputError(
                f"{format_source_names(self._sources)}: feature {feature} has {self.clipped_counts[index]} of "
                f"{self.row_count} values outside its bounds [{parameters.lower_bounds[index]}, "
                f"{parameters.upper_bounds[index]}], a fraction of {fractions[index]:.4g}, and the job's "
                f"maximum_clipped_fraction is {parameters.maximum_clipped_fraction} ({excess_count} of "
                f"{parameters.feature_count} features exceed it); {advice}"
            )


@dataclass(frozen=True)
class ScannedRows:
    sources: Sequence[RowSource]
    parameters: JobParameters
    row_count: int
    clipped_value_count: int
    null_value_count: int
    digests: list[bytes] = field(repr=False)
    """The digest at the end of each chunk. The last one depends on no name and on no chunk or file boundary."""
    unordered_digests: list[bytes] = field(repr=False)
    """Of the features, and in a job with outcomes also of the whole rows."""

    @classmethod
    async def scan_sources(
        cls, sources: Sequence[RowSource], parameters: JobParameters, *, allow_duplicate: bool = False
    ) -> Self:
        """Validate, count and hash every row. See `UploadScan` for the refusals."""
        hasher, scan, digests = RowHasher(), UploadScan(sources, parameters, allow_duplicate=allow_duplicate), []
        chunk_digests = map(hasher.add_rows, scan.read_chunks())
        while (digest := await asyncio.to_thread(lambda: next(chunk_digests, None))) is not None:
            digests.append(digest)
        counts = scan.row_count, int(scan.clipped_counts.sum()), int(scan.null_counts.sum())
        hash_sums = [scan.feature_hash_sum, *([scan.row_hash_sum] if parameters.outcome_names else [])]
        return cls(sources, parameters, *counts, digests, [each.astype("<u8").tobytes() for each in hash_sums])

    def compute_content_fingerprint(self, key: bytes, job_id: str) -> str:
        """Return the ContentDigest. Unlike `compute_fingerprint`, it ignores the row order and the name."""
        return "".join(compute_mac(key, "content", job_id, digest) for digest in self.unordered_digests)

    def read_segments(self, segment_row_count: int) -> Iterator[NDArray[np.uint32]]:
        """Yield the quantized rows again, raising before the first segment that differs from the scan.

        A check at the end would be too late: a later upload of the original rows would reuse the stored segments.
        """
        return rechunk_rows(self._read_verified_chunks(), segment_row_count)

    def check_files(self) -> None:
        """Raise InvalidInputError if the files have changed since the scan. A new identity causes another pass."""
        if isinstance(self.sources, FileSources):
            self.sources.check_listing()
            if new_identities := self.sources.find_new_identities():
                for _ in self._read_verified_chunks():
                    pass
                self.sources.identities |= new_identities

    def _read_verified_chunks(self) -> Iterator[NDArray[np.uint32]]:
        hasher, chunks = RowHasher(), read_quantized_chunks(self.sources, self.parameters)
        for chunk, expected_digest in itertools.zip_longest(chunks, self.digests):
            if chunk is None or hasher.add_rows(chunk[1]) != expected_digest:
                names = format_source_names(self.sources)
                raise InvalidInputError(f"{names}: the rows changed during the upload")
            yield chunk[1]
        if isinstance(self.sources, FileSources):
            self.sources.check_listing()


def count_upload_rows(sources: Sequence[RowSource], parameters: JobParameters) -> int:
    """Return the row count of `sources`, or raise what their upload would raise."""
    return sum(map(len, UploadScan(sources, parameters).read_chunks()))


def get_chunk_row_count(parameters: JobParameters) -> int:
    return min(CHUNK_VALUE_COUNT // parameters.feature_count, MAXIMUM_CHUNK_ROW_COUNT)


def read_quantized_chunks(
    sources: Sequence[RowSource], parameters: JobParameters
) -> Iterator[tuple[NDArray[Any], NDArray[np.uint32]]]:
    """Validate the rows, and yield each chunk's features in transformed units, and quantized with its outcomes."""
    for source in sources:
        yield from _quantize_source(source, create_transformer(source, parameters), parameters)


def create_transformer(source: RowSource, parameters: JobParameters) -> RowTransformer:
    return RowTransformer(parameters.transforms, parameters.feature_names, source.name)


def _quantize_source(
    source: RowSource, transformer: RowTransformer, parameters: JobParameters
) -> Iterator[tuple[NDArray[Any], NDArray[np.uint32]]]:
    row_index = 0
    for chunk in source.read_chunks(get_chunk_row_count(parameters)):
        rows = transformer.transform_rows(drop_outcomes(chunk, parameters))
        quantized_rows = quantize_rows(rows, parameters, source.name, row_index)
        yield rows, append_outcomes(quantized_rows, chunk, parameters, source.name, row_index)
        row_index += len(rows)


def _count_clipped_values(rows: NDArray[Any], parameters: JobParameters) -> NDArray[np.int64]:
    """Return the count for each feature of the valid `rows`."""
    is_clipped = (rows < np.array(parameters.lower_bounds)) | (rows > np.array(parameters.upper_bounds))
    return np.asarray(is_clipped.sum(axis=0), np.int64)


def format_source_names(sources: Sequence[RowSource]) -> str:
    return sources[0].name + (f" to {sources[-1].name}" if len(sources) > 1 else "")


def compute_mac(key: bytes, *parts: str | bytes) -> str:
    return hmac.digest(key, msgspec.msgpack.encode(parts), "sha256")[:16].hex()


def compute_fingerprint(key: bytes, job_id: str, upload_name: str, digest: bytes) -> str:
    return compute_mac(key, "fingerprint", job_id, upload_name, digest)
