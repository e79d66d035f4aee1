"""Batch counts that follow from the constants of the admission."""

import itertools

from coded_kmeans.coordinator.scheduling.admission import admits_batch


def count_admitted_batches(load):
    """Return how many batches with `load` start together."""
    return next(count for count in itertools.count() if not admits_batch([load] * count))
