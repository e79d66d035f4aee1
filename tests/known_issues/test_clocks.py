"""The cluster's time in a group of 4, with one host's clock wrong and one worker absent."""

import pytest

from tests.scheduling.test_clock import NOW, create_clock


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="journal/bugs/fast-host-clock-refuses-uploads.md")
def test_fast_clock_of_the_host_of_a_coordinator_and_a_worker_does_not_advance_the_time():
    assert create_clock(28_800, [28_800, 0, 0, None]).get_time() == NOW
