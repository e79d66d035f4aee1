import time
from datetime import UTC, datetime, timedelta

from msgspec.structs import replace

CUTOFF = datetime.now(UTC).replace(hour=0, minute=0, second=0, microsecond=0) + timedelta(days=30)


def expire_cutoff(cluster, job_id):
    """Move the job's cutoff into the past, so that no test has to finish its uploads within a fixed time."""

    async def write_cutoff(catalog):
        job, revision = await catalog.read_job(job_id)
        assert await catalog.write_job(replace(job, cutoff=time.time() - 10), revision)

    cluster.run_with_catalog(write_cutoff)


def age_job(cluster, job_id, hours):
    """Move all times of an ended job `hours` into the past."""

    async def write_times(catalog):
        job, revision = await catalog.read_job(job_id)
        keys = [key for key in ("cutoff", "created_at", "sealed_at", "ended_at") if getattr(job, key)]
        assert await catalog.write_job(
            replace(job, **{key: getattr(job, key) - 3600 * hours for key in keys}), revision
        )

    cluster.run_with_catalog(write_times)
