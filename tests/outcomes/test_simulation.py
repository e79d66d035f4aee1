"""Jobs with outcomes under the random fault schedules, and one draw through every loss of the metadata."""

import dataclasses
from unittest import mock

import numpy as np
import pytest
from msgspec.structs import replace

from coded_kmeans.api.outcome_consent import OutcomeConsent
from coded_kmeans.api.records import Commit, JobRecord
from coded_kmeans.client.async_client import AsyncClient
from coded_kmeans.coordinator.state import iterations
from coded_kmeans.coordinator.state.catalog import JOB_PREFIX, format_data_prefix
from coded_kmeans.errors import PermissionDeniedError
from coded_kmeans.lloyd.reference import Reference
from coded_kmeans.lloyd.release import choose_size_step_bits
from experiments.statistics_reference import count_outcomes
from tests.outcomes.support import compute_expected_statistics, decode_key_words
from tests.simulation import recovery, scenario, workload
from tests.simulation.invariants import read_manifests
from tests.simulation.runner import run_scenario

OUTCOME_NAMES = ("is_fraud", "is_closed")
FIRST_SEEDS = (
    0,
    scenario.FIRST_WITHDRAWAL_SEED,
    scenario.FIRST_INVALID_UPLOAD_SEED,
    scenario.FIRST_CHECKED_SEED,
    scenario.FIRST_CORRUPTION_SEED,
    scenario.FIRST_ROLE_SEED,
    scenario.FIRST_DEGRADATION_SEED,
)


def derive_outcomes(rows):
    return np.column_stack([rows[:, 0] > rows[:, 0].mean(), np.arange(len(rows)) % 3 == 0])


class OutcomeClient(AsyncClient):
    """Adds outcomes to every job and upload, and compares every download of statistics with the expected draw."""

    def __init__(self, history, *arguments):
        super().__init__(*arguments, outcome_consent=OutcomeConsent(OUTCOME_NAMES))
        self._history = history

    async def create_job(self, job):
        names = tuple(map(str, range(job.parameters.feature_count)))
        parameters = replace(job.parameters, feature_names=names, outcome_names=OUTCOME_NAMES)
        job_id = await super().create_job(dataclasses.replace(job, parameters=parameters))
        self._history.jobs[job_id] = job
        return job_id

    async def upload(self, job_id, rows, **options):
        self._history.uploads[job_id, self._history.get_holder(self), options["name"]] = rows
        return await super().upload(job_id, np.hstack([rows, derive_outcomes(rows)]), **options)

    async def download(self, job_id, **options):
        result = await super().download(job_id, **options)
        assert result.released_statistics == (self._history.compute_statistics(job_id) if result.is_final else None)
        self._history.download_count += result.is_final
        return result


class History:
    def __init__(self):
        self.cluster, self.jobs, self.uploads, self.download_count, self._holders = None, {}, {}, 0, {}

    def create_client(self, config, network, key, timeout_seconds):
        self._holders[client := OutcomeClient(self, config, network, key, timeout_seconds)] = key.decode()
        return client

    def get_holder(self, client):
        return next(each.identity.name for each in self.cluster.machines if each.host == self._holders[client])

    def _decode_key_words(self, layout, name):
        """Use the shares that were first stored under `name` by workers that never miscompute."""
        monitor, byte_count = self.cluster.monitor, layout.get_format("rows").byte_count
        shares = {
            monitor._positions[index]: data[: len(data) // byte_count * byte_count]
            for index, data in monitor._shares[name].items()
            if index not in self.cluster.miscomputing_workers
        }
        return decode_key_words(layout, shares)

    def compute_statistics(self, job_id):
        job, manifests = self.cluster.read_record(JOB_PREFIX + job_id, JobRecord), read_manifests(self.cluster, job_id)
        parameters, layout = job.parameters, job.get_layout(self.cluster.config)
        uploads = [self.uploads[job_id, each.holder, each.name] for each in manifests]
        reference = Reference(parameters, self.jobs[job_id].initial_centers)
        for _ in range(parameters.iteration_count):
            reference.run_iteration(uploads)
        outcomes = np.vstack(list(map(derive_outcomes, uploads)))
        counts = count_outcomes(reference.assign(np.vstack(uploads)), outcomes, parameters.cluster_count)
        key_words = sum(
            self._decode_key_words(layout, part.object_name) for each in manifests for part in each.segments
        )
        step_bits = choose_size_step_bits(parameters, len({each.holder for each in manifests}))
        return compute_expected_statistics(parameters, counts, key_words, step_bits)


def aim_at_statistics(drawn):
    """Start each fault of `drawn` at one of the first stages of the statistics instead."""
    faults = (
        dataclasses.replace(each, phase="statistics", event_number=1 + each.event_number % 8) for each in drawn.faults
    )
    return dataclasses.replace(drawn, faults=tuple(faults))


def run_outcome_seed(seed, change_scenario=lambda drawn: drawn):
    """Odd seeds compute the statistics in one task per cluster."""
    history, choose_count = History(), (lambda *_: 1) if seed % 2 else iterations.choose_statistics_cluster_count

    def prepare_cluster(cluster, injector):
        def observe_phase(description):
            injector.observe_phase(description)
            if description.startswith("protocol:statistics/"):
                injector.observe_phase(description.replace("protocol", "statistics"))

        history.cluster, cluster.on_phase = cluster, observe_phase

    with (
        mock.patch.object(workload, "AsyncClient", history.create_client),
        mock.patch.object(iterations, "choose_statistics_cluster_count", choose_count),
    ):
        outcome = run_scenario(change_scenario(scenario.draw_scenario(seed)), seed, False, prepare_cluster)
    return outcome, history.download_count


@pytest.mark.parametrize("first_seed", FIRST_SEEDS)
def test_schedules_with_outcomes_keep_promises(first_seed):
    results = {seed: run_outcome_seed(seed) for seed in (first_seed, first_seed + 1)}
    assert not {seed: outcome.violations[0] for seed, (outcome, _) in results.items() if outcome.violations}
    assert any(download_count for _, download_count in results.values())


@pytest.mark.parametrize("seed", [4, 5, 7, 8, scenario.FIRST_CHECKED_SEED + 4, scenario.FIRST_CHECKED_SEED + 5])
def test_faults_during_the_statistics_keep_promises(seed):
    outcome, download_count = run_outcome_seed(seed, aim_at_statistics)
    assert not outcome.violations and download_count
    assert any(phase.startswith("statistics:") for _, phase in outcome.coverage)


@pytest.fixture(params=[{"group_size": 4}, {"group_count": 2}], ids=["E0", "two groups"])
def cluster(request):
    history = History()
    with (
        mock.patch.object(recovery, "AsyncClient", history.create_client),
        recovery.start_recovery_cluster(**request.param) as history.cluster,
    ):
        monitor = history.cluster.monitor
        monitor.check_write = type(monitor).check_write.__get__(monitor)
        monitor._check = lambda *_: None  # It still records the shares.
        yield history.cluster


def list_draws(cluster, job_id):
    """Return the values of every object of statistics that a quorum has ever stored."""
    layout, monitor = cluster.read_job(job_id).get_layout(cluster.config), cluster.monitor
    names = [name for name in monitor.list_quorum_objects() if name.startswith(f"{job_id}/statistics-")]
    byte_count = layout.get_format("statistics").byte_count
    return [
        layout.decode_centers({monitor._positions[index]: data[:byte_count] for index, data in shares.items()}).tolist()
        for shares in map(monitor._shares.get, names)
    ]


@pytest.mark.parametrize("is_store_emptied", [False, True], ids=["restored", "emptied"])
def test_loss_of_the_metadata_in_the_last_pass_repeats_the_same_draw(cluster, is_store_emptied):
    job_id = cluster.create_job("ab", iteration_count=2)
    cluster.call("admin", "seal_job", job_id)
    cluster.run_until(lambda: cluster.read_job(job_id).committed_iteration == 1)
    saved = cluster.empty_store if is_store_emptied else cluster.save_store()
    cluster.run_until(lambda: cluster.read_job(job_id).state == "succeeded")
    first_name = cluster.read_records(format_data_prefix(job_id, "commit/"), Commit)[-1].statistics
    with cluster.block_links(cluster.coordinators, cluster.workers):
        cluster.restart_coordinators(saved)
    assert not cluster.count_copies("/commit-2")
    cluster.assert_result(job_id, "ab")
    assert cluster.read_records(format_data_prefix(job_id, "commit/"), Commit)[-1].statistics != first_name
    first, *others = list_draws(cluster, job_id)
    assert others and all(each == first for each in others)


def test_two_jobs_have_different_noise_and_keep_no_exact_totals(cluster):
    job_ids = [cluster.create_job("ab") for _ in range(2)]
    for job_id in job_ids:
        cluster.finish_job(job_id, "ab")
    assert list_draws(cluster, job_ids[0]) != list_draws(cluster, job_ids[1])
    cluster.run_until(lambda: not cluster.count_copies("/outcomes-") and not cluster.count_copies("/rows-"))
    with pytest.raises(PermissionDeniedError):
        cluster.call("c", "download", job_ids[0])


def test_last_pass_sums_the_outcomes_with_stored_masks(cluster):
    job_id = cluster.create_job("ab", expected_row_count=100)
    while cluster.get_status(job_id).masks.coverage < 1:
        cluster.advance_time(1)
    cluster.finish_job(job_id, "ab")
    tasks = cluster.call("admin", "list_tasks", job_id)
    assert {each.used_masks for each in tasks if (each.kind, each.pass_index) == ("assign", 1)} == {True}


def test_last_pass_in_parts_joins_the_outcomes(cluster):
    """As for a group whose attempts keep failing, each batch runs one segment at a time."""
    iterate_tasks = iterations.JobIterations.iterate_tasks

    def iterate_parts(self):
        return (each.select_part(0) if each.key.kind == "assign" else each for each in iterate_tasks(self))

    with mock.patch.multiple(iterations.JobIterations, iterate_tasks=iterate_parts, iterate_early_batches=lambda _: ()):
        cluster.finish_job(job_id := cluster.create_job("abc"), "abc")
    assert ("part", 1) in {(each.kind, each.pass_index) for each in cluster.call("admin", "list_tasks", job_id)}
    cluster.run_until(lambda: not cluster.count_copies("/outcomes-"))


def test_lost_shares_of_the_statistics_are_repaired(cluster):
    cluster.finish_job(job_id := cluster.create_job("ab"), "ab")
    cluster.run_until(lambda: cluster.count_copies("/statistics-") == cluster.config.group_size)
    with cluster.stop_machines(cluster.workers[:1]):
        cluster.disks[0].objects.clear()
    cluster.run_until(lambda: cluster.count_copies("/statistics-") == cluster.config.group_size)
    with cluster.stop_machines(cluster.workers[1:2]):
        cluster.assert_result(job_id, "ab")
