"""Batch counts that follow from the constants of the admission."""

import itertools

from coded_kmeans.coordinator.scheduling.admission import admits_batch


def count_admitted_batches(load, other_loads=()):
    """Return how many batches with `load` start beside `other_loads`."""
    return next(count for count in itertools.count() if not admits_batch([*other_loads, *[load] * count]))
