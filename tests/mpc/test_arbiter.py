import random

import pytest
from hypothesis import given, settings, strategies

from coded_kmeans.coding.conversion_code import get_conversion_code
from coded_kmeans.coding.group import GroupParameters
from coded_kmeans.mpc.conversion.pivot_agreement import NO_OWNER, PivotAgreement, PivotAssignment, PivotReport, Roles
from coded_kmeans.mpc.runtime.arbiter import CONNECTED_QUORUM_TIMEOUT_SECONDS, Arbiter, ReceiptTable
from coded_kmeans.mpc.runtime.leader_load import LeaderLoad
from coded_kmeans.mpc.runtime.messages import DEAL_STEP, DealReport, build_bitmap, encode_bitmap
from coded_kmeans.mpc.slices.agreement import RESULT_TIMEOUT_SECONDS
from tests.corruption import attempts
from tests.corruption.scenarios import get_scenario
from tests.support.sharing import SEEDS, draw_groups

GROUP = GroupParameters(7, 2, 2)
PIVOT_STEP = 5


def report_dealers(arbiter, positions, dealers):
    for position in positions:
        arbiter.record_report(position, DealReport(DEAL_STEP, encode_bitmap(build_bitmap(dealers))))


def test_deal_needs_a_responsive_quorum_that_holds_a_quorum_of_dealers():
    arbiter, all_positions = Arbiter(GROUP), build_bitmap(range(7))
    report_dealers(arbiter, range(7), [2, 3, 4, 5])
    report_dealers(arbiter, range(4), [2, 3, 4, 5, 6])
    assert arbiter.decide(0, all_positions) == []
    assert (6, 4) in arbiter.find_failing_links(all_positions)
    report_dealers(arbiter, [4], [2, 3, 4, 5, 6])
    assert arbiter.decide(0, build_bitmap(range(1, 7))) == []
    assert arbiter.decide(0, all_positions) == []
    decisions = arbiter.decide(CONNECTED_QUORUM_TIMEOUT_SECONDS, all_positions)
    assert [decision.dealers for decision in decisions] == [(2, 3, 4, 5, 6)]


def test_deal_is_decided_once():
    arbiter = Arbiter(GROUP)
    report_dealers(arbiter, range(2, 7), range(2, 7))
    assert len(arbiter.decide(0, build_bitmap(range(7)))) == 1
    report_dealers(arbiter, range(7), range(7))
    assert arbiter.decide(1000, build_bitmap(range(5))) == []


@settings(max_examples=200, deadline=None)
@given(group=draw_groups(24, min_fault_threshold=1), is_prime=strategies.booleans(), seed=SEEDS)
def test_no_worker_ever_has_two_roles_in_an_instance(group, is_prime, seed):
    """One owner of each round stays silent, so its pivots are reassigned until no eligible worker remains."""
    arbiter, code, generator = Arbiter(group), get_conversion_code(group, is_prime), random.Random(seed)
    positions, all_positions = list(range(group.size)), build_bitmap(range(group.size))
    report_dealers(arbiter, positions, generator.sample(positions, group.quorum))
    (deal,) = arbiter.decide(0, all_positions)
    roles = Roles(code.instance_count, len(code.pivots), len(code.free_coordinates))
    role_holders = [list(roles.get_free_owners(deal.dealers, instance)) for instance in range(code.instance_count)]
    received_deals = []
    for now in range(4 * group.size):
        for position in generator.sample(positions, group.size):
            arbiter.record_report(position, PivotReport(PIVOT_STEP, roles, tuple(received_deals)))
        decisions = arbiter.decide(10 * now, all_positions)
        if decisions and not isinstance(decisions[0], PivotAssignment):
            break
        for assignment in decisions:
            owners = {pivot: owner for pivot, owner in enumerate(assignment.owners) if owner != NO_OWNER}
            for pivot, owner in owners.items():
                role_holders[pivot // len(code.pivots)].append(owner)
            silent_owner = generator.choice(list(owners.values()))
            received_deals.append(encode_bitmap(build_bitmap(set(owners.values()) - {silent_owner})))
    assert len(received_deals) >= 2
    assert all(len(set(owners)) == len(owners) for owners in role_holders)


@pytest.mark.parametrize(("privacy_threshold", "expected"), [(1, (6,)), (2, (6, 1))])
def test_at_most_t_positions_are_late_and_unresponsive_ones_come_first(privacy_threshold, expected):
    arbiter, responsive = Arbiter(GroupParameters(7, privacy_threshold, 2)), build_bitmap(range(6))
    report_dealers(arbiter, range(7), range(7))
    arbiter.decide(0, responsive)
    for position in (0, 2, 3, 4, 5, 6):
        arbiter.record_report(position, PivotReport(PIVOT_STEP, Roles(1, 1, 3), ()))
    assert [assignment.late_positions for assignment in arbiter.decide(0, responsive)] == [expected]


def test_replacement_of_an_owner_gets_as_much_time_as_the_first_owners_took():
    group, roles = GroupParameters(9, 2, 2), Roles(1, 2, 2)
    agreement, everybody = (
        PivotAgreement(group, PIVOT_STEP, roles, range(group.quorum)),
        build_bitmap(range(group.size)),
    )

    def report_deals(*owners):
        for position in range(group.size):
            agreement.record_report(position, PivotReport(PIVOT_STEP, roles, (encode_bitmap(build_bitmap(owners)),)))

    report_deals()
    report_deals(agreement.decide(0, everybody).owners[0])
    assert [now for now in range(5, 20) if agreement.decide(now, everybody)] == [10, 16]


@pytest.mark.parametrize(("paused_count", "is_replaced"), [(1, True), (2, True), (3, False)])
def test_owner_that_misses_a_heartbeat_is_replaced_at_once_if_a_quorum_is_timely(paused_count, is_replaced):
    group, roles, load = GroupParameters(9, 2, 2), Roles(1, 3, 2), LeaderLoad()
    agreement, everybody = PivotAgreement(group, PIVOT_STEP, roles, range(7), load), build_bitmap(range(group.size))
    for position in range(group.size):
        agreement.record_report(position, PivotReport(PIVOT_STEP, roles, ()))
    load.timely = everybody ^ 1 << 2
    assert agreement.decide(0, everybody).owners == (3, 4, 5)
    load.timely = everybody ^ build_bitmap(range(3, 3 + paused_count))
    if is_replaced:
        owners = agreement.decide(1, everybody).owners
        assert owners[paused_count:] == (NO_OWNER,) * (3 - paused_count)
        assert len({2, 6, 7, 8}.intersection(owners)) == paused_count
    assert agreement.decide(1, everybody) is None


def list_reachable_workers(position):
    """Of 15 workers, with the failed links 0-1, 2-3, 4-5 and 6-7."""
    return [each for each in range(15) if position >= 8 or each != position ^ 1]


@pytest.mark.parametrize("seed", range(10))
def test_agreed_dealers_reach_each_other_despite_s_failed_links(seed):
    arbiter, decisions = Arbiter(GroupParameters(15, 2, 4, 2)), []
    for position in random.Random(seed).sample(range(15), 15):
        report_dealers(arbiter, [position], list_reachable_workers(position))
        decisions += arbiter.decide(0, build_bitmap(range(15)))
    (decision,) = decisions
    assert all(set(decision.dealers) <= set(list_reachable_workers(each)) for each in decision.dealers)


def test_failed_link_excludes_only_one_of_its_ends_from_the_holders():
    table = ReceiptTable(11)
    for position in range(15):
        table.record_items(position, list_reachable_workers(position))
    assert sorted(table.select_common(range(15), build_bitmap(range(15)), int)) == [0, 2, 4, 6, *range(8, 15)]


def test_first_attempt_finishes_despite_s_failed_links(monkeypatch):
    def drop_message(message):
        return None if {message.sender, message.receiver} in ({0, 1}, {2, 3}) else message.payload

    scenario = get_scenario(GroupParameters(9, 2, 2, 2), "update", 0)
    monkeypatch.setattr(attempts, "STALL_SECONDS", attempts.STALL_SECONDS + RESULT_TIMEOUT_SECONDS)
    attempt = scenario.run_attempt(intercept_message=drop_message)
    assert len(attempt.outputs) >= scenario.group.quorum and scenario.is_exact(attempt)
