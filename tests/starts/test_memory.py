"""A start whose tasks cannot fit the memory budget is refused at the job's creation."""

import re

import numpy as np
import pytest
from msgspec.structs import replace

from coded_kmeans import Client
from coded_kmeans.cluster.temporary import start_temporary_cluster
from coded_kmeans.errors import InvalidInputError
from coded_kmeans.planning.sizing import choose_batch_block_limit
from coded_kmeans.planning.start_memory import check_start_memory
from tests.simulation.scenario import draw_scenario
from tests.starts.support import create_job


def check_budget(group_size, threshold, budget_mib, is_warm_start):
    thresholds = {"privacy_threshold": threshold, "fault_threshold": threshold}
    cluster = replace(
        draw_scenario(0).cluster, group_size=group_size, worker_memory_budget_bytes=budget_mib << 20, **thresholds
    )
    parameters = create_job(64, 64, 16).parameters
    check_start_memory(cluster, parameters, choose_batch_block_limit(cluster, parameters), is_warm_start)


@pytest.mark.parametrize("is_warm_start", [False, True])
def test_refusal_names_a_sufficient_budget(is_warm_start):
    with pytest.raises(InvalidInputError, match="worker_memory_budget_bytes is 512 MiB") as error:
        check_budget(27, 8, 512, is_warm_start)
    check_budget(27, 8, int(re.search(r"needs (\d+) MiB", str(error.value))[1]), is_warm_start)


@pytest.mark.parametrize(("group_size", "threshold", "budget_mib"), [(4, 1, 512), (15, 4, 512), (27, 8, 511)])
def test_start_that_fits_or_whose_budget_is_no_limit_is_accepted(group_size, threshold, budget_mib):
    """With 4 workers, only a part of the sort fits."""
    check_budget(group_size, threshold, budget_mib, is_warm_start=False)


def test_only_a_job_without_a_file_of_centers_is_refused():
    options = {"privacy_threshold": 2, "fault_threshold": 2, "worker_memory_budget_bytes": 512 << 20}
    with (
        start_temporary_cluster(worker_count=7, group_size=7, holders=["a"], **options) as launcher,
        Client(launcher.directory / "profiles/admin.toml") as admin,
    ):
        with pytest.raises(InvalidInputError, match=r"k-means\+\+ needs \d+ MiB per worker"):
            admin.create_job(create_job(2, 64, 16))
        job_id = admin.create_job(create_job(2, 64, 16, initial_centers=np.eye(2, 64)))
        assert [status.job_id for status in admin.list_jobs()] == [job_id]
