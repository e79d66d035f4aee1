import time
from datetime import UTC, datetime, timedelta

from msgspec.structs import replace

from coded_kmeans.api.migrations import decode_commit
from coded_kmeans.api.records import encode_record, format_job_name
from coded_kmeans.coordinator.state.catalog import format_commit_key, format_data_prefix

CUTOFF = datetime.now(UTC).replace(hour=0, minute=0, second=0, microsecond=0) + timedelta(days=30)


def expire_cutoff(cluster, job_id):
    """Move the job's cutoff into the past, so that no test has to finish its uploads within a fixed time."""

    async def write_cutoff(catalog):
        job, revision = await catalog.read_job(job_id)
        job, name = replace(job, cutoff=time.time() - 10), format_job_name(job_id, job.state_version)
        for index in range(len(cluster.config.worker_addresses)):  # A worker refuses a cutoff that precedes its own.
            if (cluster.get_data_directory(index) / name).exists():
                cluster.replace_object(index, name, encode_record(job))
        assert await catalog.write_job(replace(job, state_version=job.state_version + 1), revision)

    cluster.run_with_catalog(write_cutoff)


def age_job(cluster, job_id, hours):
    """Move all times of an ended job `hours` into the past."""

    async def write_times(catalog):
        job, revision = await catalog.read_job(job_id)
        keys = [key for key in ("cutoff", "created_at", "sealed_at", "ended_at") if getattr(job, key)]
        job = replace(job, **{key: getattr(job, key) - 3600 * hours for key in keys})
        entries = await catalog.store.get_range(format_data_prefix(job_id, "commit/"))
        commits = {
            format_commit_key(job_id, commit.iteration): replace(commit, ended_at=job.ended_at)
            for commit in (decode_commit(entry.value, job) for entry in entries)
            if commit.ended_at
        }
        assert await catalog.write_job(job, revision, commits)

    cluster.launcher.stop()
    for kind in ("job", "commit"):  # The workers' copies would replace the changed records.
        for path in cluster.directory.glob(f"workers/*/data/{job_id}/{kind}-*"):
            path.unlink()
    cluster.run_with_catalog(write_times)
    cluster.start_processes()
