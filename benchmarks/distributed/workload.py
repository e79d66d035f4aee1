"""The description of a benchmark on separate hosts, which all its programs read from one TOML file."""

import hashlib
import itertools
from dataclasses import dataclass, replace
from pathlib import Path

import msgspec
import numpy as np

from coded_kmeans import JobSpec
from coded_kmeans.client.sources.chunking import rechunk_rows
from coded_kmeans.client.synthetic import BOUND, SyntheticData


@dataclass(frozen=True)
class Upload:
    """Consecutive blocks of one holder's rows. It implements `RowSource`."""

    name: str
    data: SyntheticData
    holder_index: int
    first_block: int
    end_block: int

    @property
    def row_count(self):
        end_row = min(self.end_block * self.data.block_row_count, self.data.holder_row_counts[self.holder_index])
        return end_row - self.first_block * self.data.block_row_count

    def read_chunks(self, row_count):
        blocks = self.data.generate_blocks(self.holder_index, slice(self.first_block, self.end_block))
        return rechunk_rows(blocks, row_count)


class Workload(msgspec.Struct, frozen=True, forbid_unknown_fields=True):
    name: str
    data: SyntheticData
    iteration_count: int
    worker_count: int
    paused_worker_count: int
    """From the seal on, a new random set every `pause_seconds`."""
    upload_row_limit: int
    """A holder with more rows sends several uploads, from different hosts."""
    pause_seconds: float = 5.0
    masked_pass_count: float = 0.0
    """The job is sealed once it has all rows, and stored masks for this many passes."""
    preparation_timeout_seconds: float = 3600.0
    """From the job's creation. After it, the seal waits only for the rows."""
    cancelled_after: int | None = None
    """The job is cancelled once this iteration is committed. That saves the last pass, which is shorter than others."""
    has_initial_centers: bool = False
    """The job starts from given centers, and releases every center. That saves k-means++, which only group 0 runs."""

    @property
    def last_iteration(self):
        return self.cancelled_after or self.iteration_count

    @classmethod
    def load(cls, path):
        return msgspec.toml.decode(Path(path).read_bytes(), type=cls)

    def create_job(self):
        """Return a job with k-means++ and default settings, unless `has_initial_centers`."""
        if self.has_initial_centers:
            job = self.data.create_job(self.iteration_count, uses_masks=bool(self.masked_pass_count))
            return replace(job, name=self.name)
        return JobSpec.create(
            name=self.name,
            lower_bounds=-BOUND,
            upper_bounds=BOUND,
            iteration_count=self.iteration_count,
            cluster_count=self.data.cluster_count,
            feature_count=self.data.feature_count,
            expected_row_count=self.data.row_count if self.masked_pass_count else None,
        )

    def list_uploads(self):
        uploads = []
        for holder_index, row_count in enumerate(self.data.holder_row_counts):
            block_count, part_count = -(-row_count // self.data.block_row_count), -(-row_count // self.upload_row_limit)
            bounds = [block_count * index // part_count for index in range(part_count + 1)]
            for index, blocks in enumerate(itertools.pairwise(bounds)):
                uploads.append(Upload(f"part-{holder_index}-{index}", self.data, holder_index, *blocks))
        return uploads


def compute_label_digest(chunks):
    digest = hashlib.sha256()
    for labels in chunks:
        digest.update(np.ascontiguousarray(labels, "<i4").data)
    return digest.hexdigest()
