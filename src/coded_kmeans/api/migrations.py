"""Conversion of the job records that earlier releases stored, where a field's default cannot express it.

`records.decode_record` adds `seeding_version` to older jobs. Other modules branch on that field, and on the versions of
snapshots and of the client's files.
"""

import msgspec

from coded_kmeans.api.records import Commit, JobRecord, decode_record
from coded_kmeans.api.requests import TaskKind


def decode_commit(data: bytes | memoryview, job: JobRecord | None) -> Commit:
    """Return a stored commit of the sealed `job`. Without `job`, one of release 0.1.0 has no `label_groups`.

    Release 0.1.0 served the centers themselves, and kept labels in their batch's group. Its commits have version 1, or
    version 2 with two empty fields if 0.2.0 has rewritten them. Any other record without `releases` is refused.
    """
    version, fields = data[0], decode_record(data, dict[str, object])
    if version == 1 or (version == 2 and fields.get("releases") == fields.get("label_groups") == []):
        batch_sizes = job.batch_sizes if job else ()
        label_groups = [group_index for group_index, sizes in enumerate(batch_sizes) for _ in sizes]
        fields |= {"releases": fields["centers"], "release_kind": "centers", "label_groups": label_groups}
    return msgspec.convert(fields, Commit)


def is_result_obsolete(data: bytes, kind: TaskKind) -> bool:
    """Return whether the task of the stored result `data` must run again.

    Before version 3, totals had no counts by holder, and updates made no release or one under a weaker rule (leak).
    """
    return data[0] < 3 and kind in ("assign", "gather", "update", "scatter")
