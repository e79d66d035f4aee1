"""A withheld center affects no later job, and a chain of jobs has one perturbation of a row.

The negative controls of the results are the same jobs in seeding version 2.
"""

import functools

import numpy as np
import pytest

from coded_kmeans.evaluation.reference_state import load_state, save_state
from coded_kmeans.fields.prime import PRIME_FIELD
from coded_kmeans.lloyd.reference import Reference
from coded_kmeans.lloyd.seeding import reseeding
from coded_kmeans.lloyd.seeding.reference import choose_replacements
from coded_kmeans.mpc.primitives.reshare import reshare
from experiments.seed_leaks import RECOVERY_RATIO, create_parameters, list_uploads
from experiments.warm_start_chains import (
    ORIGINS,
    finish_job,
    list_initial_centers,
    measure_chain_errors,
    measure_error,
    start_job,
)
from tests.privacy.test_release import measure_release_leak
from tests.privacy.test_seeding import COALITION, COALITIONS, GROUP, LowDegreePadPool, each_group
from tests.support import scenarios
from tests.support.audit import RankTest
from tests.support.protocol import Network, bind_function

ISOLATING_SEED = 1
"""With these rows, the remote one gets a cluster of its own from each of ORIGINS."""
each_version = pytest.mark.parametrize(("seeding_version", "is_leaking"), [(2, True), (3, False)])


@each_version
@pytest.mark.parametrize("origin", ORIGINS)
def test_chain_of_warm_starts_has_one_copy_of_a_remote_row(seeding_version, is_leaking, origin):
    centers = list_initial_centers(seeding_version, origin, is_chained=True, seed=ISOLATING_SEED)
    assert len(np.unique(centers, axis=0)) == (len(centers) if is_leaking else 1)
    assert (measure_error(centers.mean(axis=0)) < RECOVERY_RATIO) == is_leaking


@pytest.mark.parametrize("ignores_withheld_rows", [True, False])
@pytest.mark.parametrize("origin", ["k-means++", "reseeding"])
def test_empty_centers_of_a_chain_approach_a_remote_row_only_if_it_can_be_chosen_again(
    monkeypatch, origin, ignores_withheld_rows
):
    def choose_among_all_rows(parameters, sample, centers, source_counts, is_flagged):
        return choose_replacements(parameters, sample, centers, source_counts, np.zeros_like(is_flagged))

    if not ignores_withheld_rows:
        monkeypatch.setattr("coded_kmeans.lloyd.reference.choose_replacements", choose_among_all_rows)
    errors = np.array([measure_chain_errors(3, origin, seed) for seed in range(5)])
    assert (errors.min(axis=1) > RECOVERY_RATIO).tolist() == [ignores_withheld_rows] * 5
    assert (errors == errors[:, :1]).all() == ignores_withheld_rows


@each_version
@pytest.mark.parametrize("origin", ["k-means++", "file"])
def test_mean_of_many_warm_starts_from_one_source(seeding_version, is_leaking, origin):
    centers = list_initial_centers(seeding_version, origin, is_chained=False, seed=ISOLATING_SEED)
    assert (measure_error(centers.mean(axis=0)) < RECOVERY_RATIO) == is_leaking


@each_version
@pytest.mark.parametrize("count", [1, 500])
@pytest.mark.parametrize("start", ["k-means++", "file"])
@pytest.mark.parametrize("holders", [["a", "b"], ["a", "c"], ["a"]], ids=["same", "new", "only"])
def test_start_does_not_depend_on_a_withheld_center(tmp_path, seeding_version, is_leaking, count, start, holders):
    """So even all holders together have nothing to test a guess against."""
    parameters, holder_rows = create_parameters(seeding_version, 4, 3), np.random.default_rng(0).normal(size=(2, 50, 4))
    source = Reference(parameters, np.eye(3, 4)) if start == "file" else start_job(parameters, None, holder_rows)
    finish_job(source, holder_rows, 2)
    source.is_withheld[1], source.cluster_counts[1:], starts = True, (count, 0), set()
    for value in (20_000, 30_000, 40_000):
        source.quantized_centers[1] = value
        save_state(tmp_path / "state", parameters, ["a", "b"], source, None)
        uploads = list_uploads(holder_rows[: len(holders)])
        reference, _ = load_state(tmp_path / "state", parameters, holders, uploads, None)
        starts.add((reference.quantized_centers.tobytes(), reference.fallback and reference.fallback[0].tobytes()))
    assert (len(starts) > 1) == is_leaking


@pytest.mark.parametrize("start", ["k-means++", "file"])
def test_row_that_an_only_holder_could_download_never_becomes_a_fallback_center(tmp_path, start):
    """The row is a released center in two jobs, and withheld in the third. A new holder joins the fourth."""
    rows, row = np.random.default_rng(0).normal(size=(50, 4)), np.full(4, 9.0)
    own_rows, parameters = np.vstack([rows, row]), create_parameters(3, 4, 2)
    reference = start_job(parameters, None, [own_rows])
    if start == "file":
        reference = Reference(parameters, np.array([rows[0], row]), holder_count=1)
    source_holders, index = ["a"], reference.assign(row[None])[0]
    for holders, release_size in ((["a"], None), (["a"], 10), (["a", "b"], None)):
        finish_job(reference, [own_rows], 2)
        assert np.abs(reference.centers[index] - row).max() < 1e-3
        save_state(tmp_path / "state", parameters, source_holders, reference, None)
        parameters = create_parameters(3, 4, 2, minimum_release_size=release_size)
        uploads = list_uploads([own_rows, rows][: len(holders)])
        reference, _ = load_state(tmp_path / "state", parameters, holders, uploads, None)
    assert np.linalg.norm(reference.centers[index] - row) > RECOVERY_RATIO * np.linalg.norm(row)


@each_group
@pytest.mark.parametrize(
    ("run_step", "operand_count"), [(reseeding.replace_flagged_centers, 3), (reseeding.find_eligible_rows, 2)]
)
def test_step_leaks_only_with_pads_of_a_lower_degree(monkeypatch, group, run_step, operand_count):
    """The whole polynomials of all operands are secret."""
    coalition = COALITIONS[group]

    def run_scenario(recorder, variant):
        shares = scenarios.create_inputs(PRIME_FIELD, group, coalition, group.degree, operand_count, variant)
        operands = np.split(shares.reshape(group.size, 1, operand_count), operand_count, axis=2)
        recorder.run_attempt(Network(group), bind_function(run_step, *operands))

    assert RankTest(run_scenario, coalition).measure_leak(PRIME_FIELD) == 0
    monkeypatch.setattr(reseeding, "reshare", functools.partial(reshare, pool_type=LowDegreePadPool))
    assert RankTest(run_scenario, coalition).measure_leak(PRIME_FIELD) > 0


def test_polynomials_of_the_result_keep_the_withheld_center_only_without_the_reshare(monkeypatch):
    def replace_centers(centers, flags):
        return reseeding.replace_flagged_centers(centers, flags, centers[1:])

    assert measure_release_leak(replace_centers, GROUP, COALITION) == 0
    monkeypatch.setattr(reseeding, "reshare", lambda values: values)
    assert measure_release_leak(replace_centers, GROUP, COALITION) > 0
