"""A simulated batch is so small that it would have only one slice."""

import contextlib
from unittest import mock

from coded_kmeans.mpc.masks import slicing
from coded_kmeans.planning import masks, sizing


def _clear_planning_caches():
    for module in (masks, sizing):
        for function in vars(module).values():
            if hasattr(function, "cache_clear"):
                function.cache_clear()


@contextlib.contextmanager
def use_smallest_slices():
    """Cut every batch into slices of one period of a mask."""
    _clear_planning_caches()
    try:
        with mock.patch.object(slicing, "MAXIMUM_MASK_UNITS", 1):
            yield
    finally:
        _clear_planning_caches()
