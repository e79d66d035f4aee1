"""Jobs with outcomes, and their expected statistics from the plaintext and the key in the workers' shares."""

import numpy as np

from coded_kmeans import JobSpec
from coded_kmeans.api.tasks import StatisticsTask
from coded_kmeans.coding.lagrange import get_code
from coded_kmeans.fields.prime import PRIME_FIELD
from experiments.statistics_reference import draw_noise, release_counts


def create_job(cluster_count=3, feature_count=2, outcome_count=1, precision_bits=8, iteration_count=2, **options):
    """The quantization step is 1."""
    return JobSpec.create(
        cluster_count=cluster_count,
        feature_names=[f"x{index}" for index in range(feature_count)],
        outcome_names=["is_fraud", *(f"outcome_{index}" for index in range(1, 9))][:outcome_count],
        precision_bits=precision_bits,
        iteration_count=iteration_count,
        **{"lower_bounds": 0, "upper_bounds": 2**precision_bits - 1} | options,
    )


def create_rows(parameters, row_count, seed=0):
    """Return rows[row, feature + outcome]. An outcome is more frequent in rows with a high first feature."""
    generator, limit = np.random.default_rng(seed), 2**parameters.precision_bits
    features = generator.integers(limit, size=(row_count, parameters.feature_count))
    return np.hstack(
        [features, generator.integers(limit, size=(row_count, parameters.outcome_count)) < features[:, :1]]
    )


def decode_key_words(layout, shares):
    """Return the contribution of the segment of which `shares` are keyed by position."""
    secrets = get_code(PRIME_FIELD, layout.group).decode(shares, layout.group.degree)
    return secrets.reshape(len(secrets), layout.get_format("rows").shape[0], -1, 4)[:, -1].sum(axis=(0, 1))


def compute_expected_statistics(parameters, counts, key_words, size_step_bits):
    return release_counts(counts + draw_noise(parameters, key_words), size_step_bits)


def run_statistics(runner, outcomes, row_count, size_step_bits, part_size=None):
    """Return the name of the statistics of the stored `outcomes`."""
    cluster_count, name = runner.parameters.cluster_count, None
    for start in range(0, cluster_count, part_size := part_size or cluster_count):
        clusters = start, min(start + part_size, cluster_count)
        task = StatisticsTask(runner.parameters, row_count, tuple(outcomes), size_step_bits, clusters, name)
        name = runner.run_task(task)["statistics"]
    return name
