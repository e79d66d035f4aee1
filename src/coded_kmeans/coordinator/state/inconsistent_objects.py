"""The objects of a repair that had enough senders to detect a wrong share, and failed a check.

The metadata holds their names, so that they outlast a coordinator.
"""

import contextlib
from collections.abc import Collection

from coded_kmeans.api.objects import parse_object_name
from coded_kmeans.coordinator.state.catalog import TOMBSTONE_PREFIX, Catalog, encode_records, format_data_prefix
from coded_kmeans.errors import UnavailableError


def _format_prefix(job_id: str) -> str:
    return format_data_prefix(job_id, "inconsistent/")


def _list_job_ids(names: Collection[str]) -> list[str]:
    return sorted({parse_object_name(name)[0] for name in names})


async def read_inconsistent_names(catalog: Catalog, names: Collection[str]) -> set[str]:
    stored = [await catalog.read_records(_format_prefix(job_id), str) for job_id in _list_job_ids(names)]
    return set(names) & set[str]().union(*stored)


async def write_inconsistent_names(catalog: Catalog, names: Collection[str], is_inconsistent: bool) -> None:
    for job_id in _list_job_ids(names):
        prefix = _format_prefix(job_id)
        records = {prefix + name: name if is_inconsistent else None for name in names if name.startswith(job_id)}
        with contextlib.suppress(UnavailableError):  # The next failed repair writes them again.
            await catalog.write_in_chunks({TOMBSTONE_PREFIX + job_id: 0}, encode_records(records))
