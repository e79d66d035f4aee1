"""What an upload needs to know about a job's earlier uploads, without a scan of them."""

from collections import Counter
from collections.abc import Sequence
from dataclasses import dataclass, field

from coded_kmeans.api.holder_minimums import HolderMinimums
from coded_kmeans.api.record_versions import RecordVersion
from coded_kmeans.api.records import Manifest, find_column_digest, format_manifest_name
from coded_kmeans.api.upload_requests import get_feature_digest


@dataclass(frozen=True)
class ManifestIndex:
    by_name: dict[tuple[str, str], Manifest] = field(default_factory=dict)
    """By holder and name."""
    by_content: dict[tuple[str, str | None], Manifest] = field(default_factory=dict)
    """By holder and feature digest."""
    upload_counts: Counter[str] = field(default_factory=Counter)
    """By holder."""
    row_counts: Counter[tuple[str, int]] = field(default_factory=Counter)
    """By holder and group index."""
    column_digest: str | None = None
    minimums: dict[str, HolderMinimums] = field(default_factory=dict)
    """By holder."""
    by_version: dict[RecordVersion, object] = field(default_factory=dict)
    """By the name and digest of the workers' copies."""

    def add_manifests(self, job_id: str, manifests: Sequence[Manifest]) -> "ManifestIndex":
        """Return an index that also has `manifests`."""
        if not manifests:
            return self
        row_counts = self.row_counts.copy()
        for manifest in manifests:
            for segment in manifest.segments:
                row_counts[manifest.holder, segment.group_index] += segment.row_count
        return ManifestIndex(
            self.by_name | {(each.holder, each.name): each for each in manifests},
            self.by_content | {(each.holder, get_feature_digest(each.content_digest)): each for each in manifests},
            self.upload_counts + Counter(each.holder for each in manifests),
            row_counts,
            self.column_digest or find_column_digest(manifests),
            self.minimums | {each.holder: each.minimums for each in manifests},
            self.by_version
            | {RecordVersion(format_manifest_name(job_id, each), each.digest): each for each in manifests},
        )
