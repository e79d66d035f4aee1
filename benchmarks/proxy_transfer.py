"""Time one holder's upload and download directly and through running proxies, alternately, on a local cluster.

Usage: python benchmarks/proxy_transfer.py ROW_COUNT PROXY_URL...
The proxies must allow CONNECT to every port of 127.0.0.0/8.
"""

import os
import sys
import time
from unittest import mock

import numpy as np

from coded_kmeans import Client, JobSpec
from coded_kmeans.cluster.temporary import start_temporary_cluster
from coded_kmeans.net.proxy import Proxy

FEATURE_COUNT = 32
ROUND_COUNT = 3


def measure_transfers(row_count: int, proxy_urls: list[str]) -> None:
    rows = np.random.default_rng().random((row_count, FEATURE_COUNT), np.float32)
    job = JobSpec.create(initial_centers=rows[:2], lower_bounds=0, upper_bounds=1, iteration_count=1)
    with (
        start_temporary_cluster(worker_count=12, privacy_threshold=2, fault_threshold=2, holders=["a"]) as launcher,
        Client(launcher.directory / "profiles/admin.toml") as admin,
    ):
        for url in ["", *proxy_urls] * ROUND_COUNT:
            proxy, job_id = Proxy.parse_url(url) if url else None, admin.create_job(job)
            # HTTPS_PROXY would not apply to the cluster's loopback addresses.
            with mock.patch("coded_kmeans.client.connections.configurations.select_proxy", return_value=proxy):
                uploader, downloader = (Client(launcher.directory / "profiles/a.toml") for _ in range(2))
            with uploader, downloader:
                started_at, progress_times = time.monotonic(), {}
                uploader.upload(
                    job_id,
                    rows,
                    on_progress=lambda count, _, times=progress_times: times.setdefault(count, time.monotonic()),
                )
                upload_seconds = time.monotonic() - started_at
                share_bytes = sum(path.stat().st_size for path in launcher.directory.glob(f"*/*/data/{job_id}/upload*"))
                admin.seal_job(job_id)
                admin.wait_for_job(job_id)
                started_at = time.monotonic()
                result = downloader.download(job_id)
                download_seconds = time.monotonic() - started_at
                downloader.verify_result(result, rows)
            admin.delete_job(job_id)
            print(
                f"{proxy.address if proxy else 'direct':>21}: upload {upload_seconds:.2f} s, of which "
                f"{progress_times[row_count] - progress_times[0]:.2f} s to store {share_bytes / 1e6:.0f} MB; "
                f"download {download_seconds:.3f} s; load average {os.getloadavg()[0]:.0f}",
                flush=True,
            )


if __name__ == "__main__":
    measure_transfers(int(sys.argv[1]), sys.argv[2:])
