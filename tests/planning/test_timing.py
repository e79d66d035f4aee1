"""Properties of the time model, and its error for recorded passes that none of its constants was fitted to."""

from dataclasses import replace

import pytest
from hypothesis import given
from hypothesis import strategies as st

from coded_kmeans.coding.group import GroupParameters
from coded_kmeans.mpc.runtime.cost import Cost
from coded_kmeans.planning.timing import Machine, Pauses

GROUP = GroupParameters(150, 15, 15).add_surplus()
MACHINE = Machine(2e8, 0.02, 4, 7e-9, 5e-9, 2e-9, 1e-4)
BATCH = Cost(2_000_000_000, 40_000, 0, 270)
PASS = {BATCH: 25}

byte_seconds = st.floats(0, 1e-7)
machines = st.builds(
    Machine, st.floats(1e6, 1e10), st.floats(1e-4, 1), st.floats(0.5, 64), *[byte_seconds] * 3, st.floats(0, 1e-3)
)
costs = st.builds(Cost, st.integers(1, 10**10), st.integers(1, 10**5), st.just(0), st.integers(1, 500))


@given(machines, st.dictionaries(costs, st.integers(1, 100), min_size=1, max_size=3))
def test_time_is_between_the_rooflines_and_one_attempt_after_another(machine, attempts):
    seconds = machine.predict_seconds(attempts)
    byte_count = sum(cost.sent_bytes * count for cost, count in attempts.items())
    core_seconds = byte_count * (machine.worker_core_seconds_per_byte + machine.network_core_seconds_per_byte)
    assert seconds > max(byte_count / machine.bytes_per_second, core_seconds / machine.core_count)
    frame_count = sum(cost.message_count * count for cost, count in attempts.items())
    assert seconds > byte_count * machine.loop_seconds_per_byte + frame_count * machine.loop_seconds_per_frame
    assert seconds > max(cost.hop_count for cost in attempts) * machine.hop_seconds
    assert seconds <= 1.000001 * sum(machine.predict_seconds({cost: 1}) * count for cost, count in attempts.items())


@pytest.mark.parametrize(
    ("changes", "expected"),
    [
        ({}, "link"),
        ({"core_count": 2}, "cpu"),
        ({"hop_seconds": 0.5}, "latency"),
        ({"loop_seconds_per_byte": 6e-9}, "event_loop"),
        ({"loop_seconds_per_frame": 3e-4}, "event_loop"),
    ],
)
def test_bottleneck_follows_the_machine(changes, expected):
    assert replace(MACHINE, **changes).find_bottleneck(PASS) == expected


@pytest.mark.parametrize(
    ("network", "batch", "measured_seconds"),
    [
        pytest.param((217, 20, 6.75), Cost(3_027_915_733, 37_727, 0, 304), 101, id="150 machines, masks"),
        pytest.param((312, 5.65, 4.53), Cost(1_184_713_032, 8_697, 0, 254), 30.3, id="40 machines, masks"),
        pytest.param((312, 5.65, 4.53), Cost(2_857_740_301, 22_027, 0, 321), 69.1, id="40 machines, no masks"),
    ],
)
def test_model_predicts_recorded_passes_of_four_batches(network, batch, measured_seconds):
    """The costs and the CPU times are those of the code that ran (journal/cost-model.md)."""
    megabytes_per_second, hop_milliseconds, seconds_per_gigabyte = network
    machine = Machine(
        megabytes_per_second * 1e6, hop_milliseconds / 1e3, 4, 6e-9, seconds_per_gigabyte / 1e9, 2.25e-9, 140e-6
    )
    assert machine.predict_seconds({batch: 4}) == pytest.approx(measured_seconds, rel=0.15)


def test_frames_cost_cpu_time_in_the_worker_and_in_the_network():
    machine, small_frames = replace(MACHINE, core_count=1), {replace(BATCH, message_count=400_000): 25}
    for changes in ({"loop_seconds_per_frame": 0}, {"network_core_seconds_per_byte": 0, "core_count": 0.5}):
        changed = replace(machine, **changes)
        assert changed.find_bottleneck(small_frames) == "cpu"
        assert changed.predict_seconds(small_frames) > 2 * changed.predict_seconds(PASS)


def test_fewer_frames_shorten_a_hop_of_the_start_but_not_the_delay_between_sites():
    full, reduced = (Cost(0, 100 * frame_count, 0, 100) for frame_count in (135, 27))
    assert MACHINE.predict_start_seconds(full, GROUP) == pytest.approx(100 * MACHINE.hop_seconds)
    assert MACHINE.predict_start_seconds(reduced, GROUP) == pytest.approx(37.6 * MACHINE.hop_seconds)
    distant = replace(MACHINE, hop_seconds=MACHINE.hop_seconds + 0.015, delay_seconds=0.015)
    assert distant.predict_start_seconds(reduced, GROUP) == pytest.approx(37.6 * MACHINE.hop_seconds + 1.5)


def test_the_idle_time_occurs_once_per_pass():
    one, two, many = (MACHINE.predict_seconds({BATCH: count}) for count in (1, 2, 25))
    assert two < 2 * one and many == pytest.approx(one + 24 * (two - one))


def test_each_paused_worker_costs_time_and_less_when_spread_over_groups():
    factors = [Pauses(GROUP, 1, count).predict_factor() for count in range(16)]
    assert factors[0] == pytest.approx(1) and factors == sorted(set(factors))
    assert factors[6] < Pauses(GROUP, 2, 15).predict_factor() < factors[9]


def test_periods_with_more_than_s_paused_members_make_no_progress():
    assert Pauses(GroupParameters(4, 1, 0), 4, 1).predict_factor() == pytest.approx(4 / 3)
