"""Work that a job repeats after temporary read errors on more than S workers."""

import pytest

from tests.simulation.test_absent_volumes import assert_finished_batch_outlasts_disks


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="permanent read errors need that recomputation")
def test_finished_batch_outlasts_read_errors():
    assert_finished_batch_outlasts_disks("unreadable")
