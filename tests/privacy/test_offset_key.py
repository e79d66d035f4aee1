"""Holders who know all or nearly all sampled rows simulate the start for each guess, and compare it with `C_0`."""

import itertools

import numpy as np
import pytest

from coded_kmeans.evaluation.reference_state import load_state, save_state
from coded_kmeans.lloyd.reference import Reference
from coded_kmeans.lloyd.seeding import plan
from experiments.seed_leaks import create_parameters, list_uploads

FLAG_COUNT = 7
CANDIDATE_ROWS = np.array(list(itertools.product([0.0, 1.0], repeat=FLAG_COUNT)))
FOREIGN_ROW = CANDIDATE_ROWS[0b1101101]
OWN_ROWS = (np.random.default_rng(0).random((4000, FLAG_COUNT)) < 0.02).astype(float)
PARAMETERS = create_parameters(3, FLAG_COUNT, 2, lower_bounds=0, upper_bounds=1)


def list_matching_rows(simulate_start, initial_centers):
    return [row.tolist() for row in CANDIDATE_ROWS if np.array_equal(simulate_start(row), initial_centers)]


def compute_warm_start(parameters, withheld_row, holder_rows):
    """Return the center that follows from `withheld_row`, the center of a source's cluster of one row.

    The source has no fallback centers, like one of seeding version 2.
    """
    reference = Reference(parameters, np.array([0 * withheld_row, withheld_row]))
    reference.is_withheld[1], reference.fallback = True, None
    reference.reseed_centers(np.ones(2, int), list_uploads(holder_rows))
    return reference.centers[1]


def enumerate_sampled_row(foreign_rows, parameters=PARAMETERS):
    """Return the candidates that explain the `C_0` of k-means++ as the only sampled one of `foreign_rows`."""

    def compute_start(rows):
        uploads = list_uploads([OWN_ROWS, np.broadcast_to(rows, foreign_rows.shape)])
        return Reference.create_from_uploads(parameters, uploads, 2).centers

    return list_matching_rows(compute_start, compute_start(foreign_rows))


@pytest.mark.parametrize(("source_holders", "is_determined"), [(["a", "b"], False), (["b"], False), (["a"], True)])
def test_only_holder_of_a_warm_start_determines_only_its_own_withheld_row(tmp_path, source_holders, is_determined):
    def compute_start(row):
        source = Reference(PARAMETERS, np.array([0 * row, row]))
        source.is_withheld[1], source.cluster_counts, source.fallback = True, np.array([100, 1]), None
        save_state(tmp_path / "state", PARAMETERS, source_holders, source, None)
        return load_state(tmp_path / "state", PARAMETERS, ["a"], list_uploads([OWN_ROWS[:200]]), None)[0].centers

    match_count = len(list_matching_rows(compute_start, compute_start(FOREIGN_ROW)))
    assert match_count == 1 if is_determined else match_count >= 8


def test_holders_who_pool_the_whole_sample_cannot_subtract_the_offset_of_a_withheld_row():
    """The estimator starts from a close guess, and corrects it by the difference of the two centers."""
    generator, parameters = np.random.default_rng(0), create_parameters(3, 8, 2)
    holder_rows, row = generator.normal(size=(2, 100, 8)), generator.uniform(3, 6, 8)
    guess = row + generator.normal(0, 0.01, 8)
    center, guessed_center = (compute_warm_start(parameters, each, holder_rows) for each in (row, guess))
    assert np.linalg.norm(guess + center - guessed_center - row) > 0.2 * np.linalg.norm(row)


@pytest.mark.parametrize("has_minimum", [True, False])
def test_sampled_row_of_a_small_upload_is_enumerated_only_without_a_minimum(monkeypatch, has_minimum):
    monkeypatch.setattr(plan, "SAMPLE_ROW_COUNT", 128)
    if not has_minimum:
        monkeypatch.setattr(plan, "MINIMUM_SAMPLED_ROW_COUNT", 1)
    foreign_rows = np.random.default_rng(1).choice(CANDIDATE_ROWS, 30)
    assert [row in foreign_rows.tolist() for row in enumerate_sampled_row(foreign_rows)] == [True] * (not has_minimum)


@pytest.mark.parametrize(("seeding_version", "match_count"), [(2, 1), (3, len(CANDIDATE_ROWS))])
@pytest.mark.parametrize("row_count", [1, 9])
def test_few_foreign_rows_are_enumerated_only_if_they_are_sampled(monkeypatch, seeding_version, match_count, row_count):
    monkeypatch.setattr(plan, "SAMPLE_ROW_COUNT", 128)
    parameters = create_parameters(seeding_version, FLAG_COUNT, 2, lower_bounds=0, upper_bounds=1)
    assert len(enumerate_sampled_row(np.tile(FOREIGN_ROW, (row_count, 1)), parameters)) == match_count


@pytest.mark.parametrize(
    ("row_counts", "omitted_count"),
    [([1, 10], 1), ([10, 4000], 0), ([1, 9], 0), ([9, 1, 10], 0), ([9] * 7 + [4000], 7), ([9] * 7 + [1, 4000], 0)],
)
def test_short_uploads_are_omitted_unless_they_are_a_substantial_part(row_counts, omitted_count):
    assert plan.count_omitted_uploads(PARAMETERS, row_counts) == omitted_count
